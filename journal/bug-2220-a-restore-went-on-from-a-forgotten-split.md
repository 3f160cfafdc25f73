# Bug 2220: a restore went on from a split that an unsafe recovery had forgotten

Status: fixed. Found by a tester of operators' tools. Release 0.2.0 has it too.

A shard split, and an unsafe recovery then went on from two disks from before that. A later restore from the store exited 0 and named no loss. It lacked every report and vehicle from after the recovery, served the given-up reports under their numbers, and accepted a revoked van.
With disks, or after another split, it was refused as a misfit.

**Cause.** The children's last backups stay in the store for good. A parent's backup disowned a child only across a restore in place, and any other sign of a split closes the parent.

**Fix.** A parent's backup also disowns a child if its own log has been through an unsafe recovery that the child's backup has not, and neither its log nor its layout has that child.
The log must agree, since a directory can lack a live child for a while. A parent that was given up disowns none until it has saved a report.
The restore takes such a child's endings, and says that it leaves out its reports.

**Cost.** It leaves those out even if the parent has saved nothing since, where it used to keep them and drop the parent's later revocations. That is within [bug 1500](bug-1500-an-idle-recovery-outranked-a-snapshot.md).

**Test.** `histories/recovery_forgets_a_split.py restore`, also with `resplit` and `disks`.
