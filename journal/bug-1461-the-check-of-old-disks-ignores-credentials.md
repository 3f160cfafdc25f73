# Bug 1461: the check of old disks ignores credentials

Status: open. Found by a tester of bug 1061's fix.

`inspect --left-behind` passes a disk with the only record that a reader was revoked. It compares only sessions. No fix has been tried.

The open case is `histories/left_behind_misses_a_revoked_credential.py`.
