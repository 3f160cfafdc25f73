# Bug 1962: a busy shard's flushes shut out a quiet shard's backlog

Status: fixed. Found by the storms, and listed by a reading of this journal ([H20](known-from-reading.md)). It cost time only.

A leader refused all bulk while its server's unwritten flushes held the memory of nine. Fresh reports are taken up to 14, so one busy shard on slow disks could keep every other shard's backlogs out for as long as it stayed busy.

**The fix.** A shard that has no unwritten flush of its own is not refused for the others'. It still reports their memory as lag, so its backlogs get only their least credit.

| With syncs of 300 ms, on four seeds | Of 300 reports, saved in 7 s | In 10 s |
|---|---|---|
| Before | 0 on all | 0 to 62 |
| **Refuse none** | **76 to 195** | **128 to 285** |
| And report no lag | 113 to 224 | 128 to 300 |

**The cost.** Each quiet shard's backlog may add a flush to a disk that is behind, so the busy shard's fresh reports may be refused a little sooner.

`a_busy_shards_flushes_do_not_shut_out_a_quiet_shards_backlog`, in `simulation/tests/flow.rs`, shows it, on those seeds and eight more.
