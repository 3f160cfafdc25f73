# Bug 151: a `restore` that is killed while it writes the new folder cannot be run again

Status: fixed.

[The recorder](../testing/audit/README.md#the-recorder) found it with seed 5010, when it killed `restore` after 0.3 s. Every repeat said that the directory "already holds a group, or the start of one; choose another directory, or delete that one".

The command keeps the new group's id in the file `restoring`, so that a second run finds its copies. But `Authority::create_folder` refused a directory that has an `authority/`, which is written before the founding file.
An operator who did as the error said lost that id, so the whole archive was copied again, and the first copy stayed in the store under a folder that no erasure or retention reached.

While `restoring` is there and the founding file is not, `restore` now clears what it had written and goes on.

`restore_killed_at_its_end.py` was broken before the fix, and holds after it.
