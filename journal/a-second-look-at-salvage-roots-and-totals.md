# A second look at salvage, roots and totals

A tester who wrote none of them read four late changes, and tried them on real servers: [salvage from tails](bug-3523-a-recovery-does-not-salvage-tails.md), [witnesses of a new root](bug-3621-a-list-could-miss-a-new-site.md), [exact totals](bug-3620-totals-were-silently-short.md) and [a buyer's cursors](bug-3640-cursors-dated-a-sellers-reports.md).
That found [bug 3750](bug-3750-totals-counted-a-van-twice.md), which is fixed. Each trial ran once, on a small idle group, with a folder as its store. None of those commits weakened a test.

| Trial | Outcome |
|---|---|
| Three of a shard's five servers are lost after a split, after a restore, or after an erasure that awaits its purge | Every report was salvaged, and no erased one was served |
| The two survivors had missed the last reports, which tails had | Only the reports from before the cut were served |
| The store is away during the recovery, or lists no tails | Reads were refused. Once it was back, all were salvaged, and `erase --now` left no trace |
| Some of a segment's tails are hidden while a purge runs, and then put back | **The purge deleted the others, so the segment stayed lost.** Reads were refused. This is [bug 3600](bug-3600-a-segment-that-tails-have-in-part.md), since a tail that is never listed looks like one that was never sent. A repeat of `erase --now` then exited 0, while a tail that had been put back had the erased reports |
| A site is added after a server has been removed, or while half of the servers run 0.3.0 | It got its shard |
| A site is added while one of five servers is dead | `add --resume` failed after 30 s, as the guide says, and `enroll` warned and used another site. It succeeded after `remove`, which its message now suggests |
| A group that 244e1462 founded, with tallies and two splits, starts on this release | It opened. Its totals were right, and were called lower bounds |
| A key is signed again after it has expired | **Totals counted each van twice** |
| A buyer of five vans out of eight reads the feed in pages of 1 to 1,000 bytes, through a split and a compaction | No report was skipped or repeated |

**Only read:** expiry during a salvage, a slow store, a list while the control group is down, and totals after a restore.

**Wrong guesses.** A child's first segment seemed to need tails from before its split, but its positions begin where its parent's end. A root that has split seemed to pass a call for the roots on to children that are no witnesses, but it answers that itself.
