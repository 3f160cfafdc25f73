# Bug 1802: a fork's erasure misses a split shard

Status: fixed. Found by a tester of bug 1641's fix.

A group went back to snapshots, and a van was erased on one side of that fork. The other side had split the shard, and had a later report of the van. A restore that kept that side served the van's earlier reports from the child.

**Cause.** Such an erasure means all earlier reports if it took all that the two sides shared. Only the parent could count those, so the child was given only the part about mail.

**Fix.** Parents are planned first, and keep their counts. The child takes the whole erasure, and judges it by those.

**Tests.** `histories/forks_erasure_misses_a_child.py`. `erasure_across_forks.py later part split` checks that a partial erasure goes no further.
