# Bug 4082: a restore dropped reports that sound tails had

Status: fixed. Found by a tester who tried earlier suspicions.

| Case | Cause | Fix |
|---|---|---|
| A tail is later than its backup | The backup does not count its reports, and nothing else read it | It is [written to `left-behind/`](bug-4081-left-behind-passed-over-tails.md) |
| One of over 256 tails is garbled | Neighbours share a segment, and a part is written whole or not at all | The same: its neighbours' reports are written out |
| An old segment is unreadable | The round failed there, so no backup followed the tails that it had sent | A round does every step, and returns what it sent beside its first failure |
| The last tail is missing | A restore expected reports only up to the last tail that it found | It names each shard that counts later reports than any source has, and does not advise deleting the sources |

To have a backup say how far its tails go would tell a missing last tail from one that was never sent. That needs a new format, and would do nothing for the stores that 0.4.0 has written. The two dates in the restore's table tell the operator as much.

**What it costs.** A busy shard always counts a few seconds more than its tails have, so most restores from a store alone now advise keeping the old disks and folder until that loss is accepted. While a segment is unreadable, a backup follows each round, which is every 8 s.

**Tests.** The simulation's `left_behind.rs`, `archive/unreadable_segment_keeps_new_tails_from_a_restore.py` and `archive/restore_hides_a_missing_last_tail.py`. The finder's case of 260 tails takes six minutes, so it was run once, and is not kept: the group had 2,602 reports, and the file the other 10 that sound tails had.
