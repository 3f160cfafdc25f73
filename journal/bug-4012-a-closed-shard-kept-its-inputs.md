# Bug 4012: a shard that had split kept its inputs for good

Status: fixed. It cost only disk. A tester of the core found it.

A minute after a split, 61 MB of history still had 46 MB of `*.input` files beside it. At the default sizes that is up to 1.4 GiB on each of two servers, for each split.

**Cause.** Inputs are deleted when their flushes are compacted, and a compaction waits for 32 flushes. A closed shard never has more.

**Fix.** Once the directory shows that its children have opened, the leader of a closed shard asks for its last flushes to be compacted, with the command that the archiver already uses. So it needs no new group version, and mends shards that earlier releases closed.
To have `Close` itself ask would have needed version 5, and would have begun the compaction while vehicles wait for the import.

**Cost.** One compaction after each split, and after the upgrade one for each shard that has already closed. A last flush that is alone has nothing to be merged with, and keeps its inputs.

The test is `a_shard_that_has_split_compacts_its_last_flushes_and_keeps_no_inputs`.
