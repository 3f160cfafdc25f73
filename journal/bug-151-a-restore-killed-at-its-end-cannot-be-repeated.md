# Bug 151: a `restore` that is killed while it writes the new folder cannot be run again

Status: open.

[The recorder](../testing/audit/README.md#the-recorder) found it with seed 5010, when it killed `restore` after 0.3 s. Every repeat said that the directory "already holds a group, or the start of one; choose another directory, or delete that one".

The command keeps the new group's id in the file `restoring`, so that a second run finds its copies. But `Authority::create_folder` refuses a directory that has an `authority/`, which is written before the founding file.
Nothing is lost. By the code, an operator who does as the error says loses that id, so the whole archive is copied again, and the first copy stays in the store under a folder that no erasure or retention reaches.

No fix has been tried. While `restoring` is there and the founding file is not, `restore` should clear what it had written and go on.

`restore_killed_at_its_end.py` shows it, and is expected to fail. It breaks promise P144.
