# Bug 2100: a snapshot's key outranked a later one

Status: fixed. Found by a tester of [bug 1500](bug-1500-an-idle-recovery-outranked-a-snapshot.md)'s second fix, which widened it.

A lost history gave a van two new keys, and the operator gave it one after the recovery. A restore went on from the lost disks, accepted the replaced key, and refused the newest.

**Cause.** The snapshot was taken to have every key with a lower count.

**Fix.** It cannot join a log whose key may be from after the cut, unless that has the higher count. Before group version 3, any replaced key may be. The restore then keeps the recovered log, and names the reports that it leaves out.

**Test.** `histories/idle_recovery_has_the_newest_key.py`.
