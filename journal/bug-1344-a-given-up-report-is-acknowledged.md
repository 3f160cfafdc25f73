# Bug 1344: a report that has been given up is acknowledged

Status: open. Found by a tester of the fix of bug 873.

A van missed the ack of a saved report, and was parked. The store lost that object, and the operator gave it up with `unsafe-recover --history`. The group then proved to the van that the report was saved, and the van erased the only copy.
Reads of that report are refused, as for any that is given up.

**Cause.** A restore changes the running hash of each session that may have lost a report. Giving up history does not.

| Option, none of which was built | Its cost |
|---|---|
| Change the hash of every such session, as a restore does | The group is running, so each active vehicle of that third would send its unacknowledged reports again under new numbers. They would be saved twice |
| Change it only if the session's last report is in the lost part | It needs a new kind of record and a test for each packet, and misses a van that also holds a later, sound report |

**Test.** The open case `sources/held_report_that_was_given_up.py`.
