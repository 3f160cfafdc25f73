# Bug 338: a restore in place undid `root roll --stolen`

Status: fixed. Found by a tester of the fix of bug 317.

A thief with the root key had replaced a reader's key before the cold copy was taken, and `root roll --stolen` had ended that key since. `restore --in-place` signed the thief's record with the new root and asked nothing, so the thief read reports again.

The command looked for records to ask about in the copies and the backups together. A backup under the new root hid all of the earlier root's, which were then signed all the same.

It now looks at the backups first, and then at the copies, and asks about either.

`histories/restore_undoes_a_stolen_roll.py` is broken without the fix, with and without `retired`.
