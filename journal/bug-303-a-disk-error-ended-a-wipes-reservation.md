# Bug 303: a passing disk error ended a wipe's reservation

Status: fixed. Found by a tester of the core.

Three servers were told yes by `safe-to wipe` within a minute, after 4 s of failing syncs on the first two. Wiping them stalled every shard.

[Bug 135's fix](bug-135-a-yes-to-wipe-did-not-stay-true.md) ends such a reservation only when its server starts on an empty disk. But a process looked at its disk once, and a server that came back from a disk error in the same process was told again that it had begun empty.

Only the first start in a process is now told so.

`saved/disk_error_ends_a_wipe_reservation.py` is broken without the fix.
