# Bug 3160: a left-behind file ignored the new group's list of endings

Status: fixed. Found by a tester of the left-behind file, on real processes.

The new group erased a van while its store was away, so no backup had that. `inspect --left-behind` then wrote the van's reports out, though `endings.jsonl` had the erasure. It had read only the entries of the group whose disks it was given.

It now takes those of the lost group, the new one, and a rival whose disks these are. It does not take every entry, since unrelated groups may share a list and their vehicles' names.

The test is `left_behind_of_a_rival.py listed`.
