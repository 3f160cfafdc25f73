# Bug 1467: the check of old disks ignores mailboxes

Status: open. Found by a tester of bug 1061's fix.

`inspect --left-behind` passes a disk with the only copy of a command's result, or of its erasure. It compares only sessions. No fix has been tried.

The open case is `histories/left_behind_misses_results.py`.
