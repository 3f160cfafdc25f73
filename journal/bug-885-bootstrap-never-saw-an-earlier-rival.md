# Bug 885: `bootstrap` never saw a rival that was restored first

Status: fixed where anything shows the rival, and otherwise a limit. `restore` [asks](flagging-what-nothing-can-know.md), and the rival's reports are [written out](reports-that-a-restore-leaves-behind.md). Found by a tester of the ways back.

One group was restored twice into one store, and both were bootstrapped in that order. Both served. The guard counted only groups whose key was no older than ours, and each restore dates its key by the clock.
It also saw no rival until that had a backup (bug 757), and `up` skipped it.

A rival is now any group of this root that has run in the store, unless the root has noted there that it was replaced.
`bootstrap` leaves a signed note before it looks, so of two at once at least one sees the other. If the operator goes on, or gives `restore --abandon-later-group`, the rival gets the note `restored`, and stops serving.

Two restores from disks into different stores have one witness in common: the authority's folder, where the first leaves a note. The second now refuses if none of its stores has the group that the note names.
If each also has its own copy of that folder, the second reads nothing that the first can write, since the disks may be copies too. It then sees exactly what a first restore sees, so no rule can refuse it.

The cases are `histories/second_restore_is_bootstrapped_beside_the_first.py` and `histories/second_restore_goes_to_another_store.py`. The second with `copies` shows the question, and the file.
