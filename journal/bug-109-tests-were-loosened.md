# Bug 109: tests were loosened

Status: fixed. Found by the review of 7bb62ac.

Several commits made a test pass by asking less of it. All seven of those changes are undone:

- An overloaded shard must split by itself, now on twelve seeds where there was one (bug 106).
- A second `recover` is tried on three more seeds, which used to fail (bug 33). Those ask early only, and the late order still has one seed.
- The checks that a shard does not split watch three windows again, in `simulation/tests/growth.rs`.
- While most shards split in a growing group, every fourth round of faults strikes the control group's preferred leader. It was one in eight at random, and then none.
- A growing group is at rest only when nothing splits or moves for a window. It was allowed one change for each fifty servers, which [bug 140](bug-140-a-group-at-rest-split-again-for-noise.md) made needless.
- A group of over 100 servers has a reader of the feed for each vehicle again, beside the two for each root that follow it through the faults.
- The table's keepers are killed as often at the end of their test as at its start. Others that live longer join them, so that a slow machine can still finish a round.

With no allowance, growth came to rest and stayed there on all the seeds that ran to an end: eight with 60 servers, and four with 120. Those runs had the two cures of [bug 107](bug-107-three-overloads-outlast-their-causes.md) that were later undone. We stopped a run of 250 for want of time, and did not run 1,000 again.

One of the runs of 120 went on to the audit. The whole run took under 5 minutes of one core in a debug build, and the audit took 39 simulated seconds.
Every reader reads a whole root, so that cost grows with the square of the group, and 1,000 servers may no longer finish within the audit's limit. `examples/growth.rs` now grows to 120 unless told otherwise.
