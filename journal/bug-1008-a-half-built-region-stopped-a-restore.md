# Bug 1008: a half-built region stopped a restore

Status: fixed. Found by a tester of operators' tools.

`restore` was refused, since a region that was being added had fewer than five servers.

**Cause.** The new layout was founded as by `init`, which gives every server a shard.

**Fix.** Only a region that has shards needs room for them. The others' servers wait for the rest, as they did before.

**Test.** `testing/reproductions/sources/half_built_region.py`.
