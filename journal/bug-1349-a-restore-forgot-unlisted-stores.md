# Bug 1349: a restore forgot that stores may have been left unlisted

Status: fixed. Found by a tester of bug 891's fix.

A group of 0.1.0 moved its archive, and was upgraded and restored. `erase --now` then succeeded while the former store had every report, since the new group had never been on version 1.

A backup now says whether its list of former stores is complete, and one from an earlier version does not say so. After a restore from any other, `erase --now` needs `declare-wiped --earlier-stores`.

The case is `released/restore_forgets_stores_left_on_version_1.py`.
