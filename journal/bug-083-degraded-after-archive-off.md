# Bug 83: the group stayed degraded after `archive off`

Status: fixed. Found by the review of 7bb62ac.

Once a failed store had been given up, `status` said `degraded` with no advice, until every server had restarted.

Each server kept its connection to the former store, and with it the last failure.

It now closes that connection when its directory names no store for it.

`answers/degraded_after_archive_off.py` shows it.

## A second cause

That script later failed once in a whole run of CI, with one shard of five held up by its archive. We did not see the obstacle's text, and found the cause by reading.
If the store fails between a sweep's listing and its end, the sweep reports what it could not delete. Only a later sweep clears that, and after `archive off` there is none.
No other obstacle was possible there, since the shard had no history. A leader that has no store now reports no obstacle.
