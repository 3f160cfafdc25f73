# Bug 1463: a change of disk before finalising was missed

Status: fixed. Found by a tester of bug 894's fix.

**How it showed.** A disk failed to mount before the upgrade was finalised. `erase --now` later exited 0, while that disk had the report.

**Cause.** Only group version 3 records disks, and an empty record was taken to mean that none had changed.

**Fix.** A group that was founded on an earlier version has one more leftover, which stands for all such disks. `erase --now` names it until `declare-wiped --earlier-disks`.

We looked for a witness on the present disk, such as its part in the bootstrap. But a server that ran on the mount point and then went back to its disk has left a folder of which that disk knows nothing. So only the operator can say.

**Cost.** In an upgraded group, `erase --now` purges and then exits 1, until the upgrade is finalised and that command has been run once.

**Test.** `released/former_disk_before_finalising.py`.
