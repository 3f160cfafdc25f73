# Bug 1153: a limited reader that has caught up misses its own vehicle's alarm

Status: open. Found by a tester of the fixes to mailboxes and limited readers.

**How it shows.** A limited reader's feed counts its own vehicle's alarm only in pages that have that vehicle's reports.

**Cause.** The fix of bug 889 counts the flagged sessions of the page, since the shard gives only a total for the rest. We kept that fix, since the leak of other customers' sessions was worse.

**Not yet tried.** Have the shard name each flagged session.

**Test.** `access/feed_flags_other_vehicles.py caught-up`, which is expected to fail.
