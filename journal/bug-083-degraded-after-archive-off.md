# Bug 83: the group stayed degraded after `archive off`

Status: fixed. Found by the review of 7bb62ac.

Once a failed store had been given up, `status` said `degraded` with no advice, until every server had restarted.

Each server kept its connection to the former store, and with it the last failure.

It now closes that connection when its directory names no store for it.

`answers/degraded_after_archive_off.py` shows it.
