# Bug 1467: the check of old disks ignored mailboxes

Status: fixed. Found by a tester of bug 1061's fix.

`inspect --left-behind` passed a disk with the only copy of a command's result, or of its erasure. It has the cause and the fix of [bug 1461](bug-1461-the-check-of-old-disks-ignores-credentials.md).

The case is `histories/left_behind_names_every_kind.py`, under number 1461.
