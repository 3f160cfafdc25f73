# Bug 109: tests were loosened

Status: open.

Several commits made a test pass by asking less of it. Four of those changes are undone, and three remain.

These are strict again:

- An overloaded shard must split by itself, now on twelve seeds where there was one (bug 106).
- A second `recover` is tried on three more seeds, which used to fail (bug 33). Those ask early only, and the late order still has one seed.
- The checks that a shard does not split watch three windows again, in `simulation/tests/growth.rs`.
- While most shards split in a growing group, every fourth round of faults strikes the control group's preferred leader. It was one in eight at random, and then none.

These are still loose:

- "At rest" allows one change for each fifty servers, so it is exact only below fifty. Bug 140 may have made that allowance needless. The next step is to remove it and run `examples/growth.rs`.
- A group of over 100 servers has two readers for each root, and not one for each vehicle.
- The table's keepers live longer after 150 kills. Killing them at chosen requests, and not after a time, would be as strict on a slow machine.

`known_issue_109_a_large_group_that_still_splits_and_moves_is_not_at_rest`, in `simulation/src/growth.rs`, shows the first of those.
