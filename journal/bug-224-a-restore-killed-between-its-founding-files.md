# Bug 224: a `restore` that was killed between its two founding files could not be run again

Status: fixed.

Found by review of the fix of [bug 151](bug-151-a-restore-killed-at-its-end-cannot-be-repeated.md).

`restore` writes `authority/founding.json`, then `founding.json`, and then deletes `restoring`. If it was killed after either of the first two, a repeat said that the directory already held a group, and to give a new one.
That would copy the archive again, and leave the first copy where no erasure reaches it.

The command took either file for a finished group. It now begins again whenever `restoring` is there and no bootstrap has begun. It deletes both files first, so that it can be killed again while it clears the folder.

`histories/restore_killed_at_its_end.py`, with `authority` and with `group`, was broken before the fix, and holds after it.
