# Bug 344: one old disk spoke for every copy, and the sound servers stopped

Status: fixed. Found by a tester of the fix of bug 331, which caused it.

The operator could reach only one server's API, and gave `--trust-later-disks` as advised. That server had been down since before a blackout. The restoration listed only its eras, so the five others took their own disks for a lost history's, and stopped.

With that flag, and no more servers answering than are silent, the restoration now rules out no era. The cost is that such a restore lacks the check of bug 269, and only bug 249's keeps a lost history's disk out.

`histories/one_old_disk_speaks_for_every_copy.py` is broken without the fix.
