# Bug 861: a restore wrote objects to a bare mount point

Status: fixed. Found by a tester of restores.

`restore` exited 0 from five sound disks, and one van's reports were in no store.

**Cause.** The new group has no mark until the end, and objects were read back from wherever they had landed.

**Fix.** After it writes the mark, the restore lists the marked store, and fails unless every object is there. Its requests about the old group need that group's mark, as in [bug 860](bug-860-a-brief-unmount-deleted-the-only-backup.md).

**Test.** `testing/reproductions/sources/briefly_unmounted_new_store.py`.
