# Bug 4512: after a broker's crash, a moved van's cancelled command stays on offer

Status: open. Found by a tester of the fixes to the bridge. 0.4.0 does not have it: it came with `39669add`, the fix of bug 4221.

A command was cancelled with `--force`, Mosquitto crashed before its next save, and the van was moved to another gateway before the bridge had reconnected. The topic then retained the command, so a tracker that had been away would do it, until it expired.

**Cause, by reading.** The bridge counts a command as withdrawn once the broker has read the empty message, which is before the broker has saved it. From then on it leaves the topic of a van that is no longer its own, and the new gateway's bridge knows nothing of that command.

The bridge could empty the topic at each new connection until the command has expired. That has not been tried.

**Test.** `gateways/brokers_crash_leaves_a_moved_vans_cancelled_command.py`, which is expected to fail.
