# Bug 1701: a repeated restore kept the first run's checkpoints

Status: fixed. Found by looking for the mistake of bug 1651 elsewhere.

A restore failed near its end, and was repeated with disks from before a split. Every new server began with checkpoints of two shards that the group did not have. Those kept an erased result, and `erase --now` failed.

**Cause.** A run wrote over the checkpoints that it needed in `servers/*/restored/`, and left the others.

**Fix.** It first deletes all those folders.

**Test.** `sources/repeat_keeps_first_checkpoints.py`.
