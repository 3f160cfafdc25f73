# Bug 1341: a wiped store ended an unsafe recovery's wait

Status: fixed. Found by a tester of bug 880's fix.

The survivors had missed a move of the archive, and the old store's backups had been deleted as the guide says. The `archive set` that `status` gave then let five revoked vans be served.

With no backup, the note `left` was compared with the directory, and the pause within `archive set` made it seem old. It now stands until the store has a later note `arrived`.

The case is `histories/recovery_repeats_nothing_if_the_left_store_was_wiped.py`.
