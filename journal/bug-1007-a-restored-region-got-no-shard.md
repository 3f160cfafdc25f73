# Bug 1007: after a restore, `add --resume` gave a region no shard

Status: fixed. Found by a tester of operators' tools.

No vehicle could ever be enrolled in a region that had servers, but no shard, when the group was restored.

**Cause.** `add` took every site of the founding to have a root. A restored group is founded with the old group's shards, so some sites have none.

**Fix.** It goes by the homes of the founding's roots.

**Test.** `testing/reproductions/sources/half_built_region.py`.
