# Bug 1640: a restore erased reports that came after the erasure

Status: fixed. Found by a tester of restores.

**How it showed.** A van was erased in a history that was then lost. It made ten more reports, which were acknowledged. A restore that was given both histories erased all ten, and said nothing.

**Cause.** An erasure names a sequence number, and the restore applied that to a history which had given the same numbers to other reports.

**Fix.** Another history's erasure goes by its date: it means the reports that ours had saved by then. If the van has been silent since, that is all of them.
Otherwise the restore reads that van's part of each segment, backwards from the date, until it finds the last earlier report. Nothing after an unsafe recovery is meant by a history that it gave up, whatever the clocks said.

To pass over an erasure if the van has reported since would need no reading, but would bring back the reports that the two histories share.

**Cost.** At worst a restore reads a third of that shard's history once more. A meant report that no source has is refused as lost, and not passed over as erased.
Between two sides of a return to snapshots, only their clocks say which came first.

**Tests.** `histories/restore_takes_a_lost_historys_endings.py store`, and `histories/erasure_across_forks.py earlier`.
