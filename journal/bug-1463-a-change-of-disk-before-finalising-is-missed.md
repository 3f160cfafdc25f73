# Bug 1463: a change of disk before finalising is missed

Status: open. Found by a tester of bug 894's fix.

A disk fails to mount before the upgrade is finalised, and `erase --now` later succeeds while it has the report. Only group version 3 records disks. No fix has been tried.

The open case is `released/former_disk_before_finalising.py`.
