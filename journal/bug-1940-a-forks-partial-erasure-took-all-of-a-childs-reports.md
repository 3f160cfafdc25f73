# Bug 1940: a fork's partial erasure took all of a child's reports

Status: fixed. Found by reading, while fixing [bug 1802](bug-1802-a-forks-erasure-misses-a-child.md).

One side of a return to snapshots erased only a van's first report. A restore that kept the other side erased all 22.

**Causes.** If the shard had split before the fork, the erasure took all that the closed parent had, and so was handed down as one of everything.
If each side had split it, the two children shared no entry, so any erasure seemed to take all that they shared.

**Fix.** A closed shard's erasure is judged by the number that was asked for, and gives way to what that side's own child says. Children of two splits part where their ancestors did.

**Tests.** `histories/erasure_across_forks.py later part`, with `split-before` and `split-both`.
