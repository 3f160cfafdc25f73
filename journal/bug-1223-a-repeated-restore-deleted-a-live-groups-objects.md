# Bug 1223: a repeated restore deleted the objects of a group that had run

Status: fixed. Found by a tester who read the fix of bug 1348, which caused it.

An unfinished restore's folder was copied, and the restore was then finished. A repeat from the copy went on under the same group id, and deleted that group's later objects as an earlier run's.

**Fix.** `restore` refuses to go on under an id that has a backup in the store.

**Test.** `sources/repeat_after_the_group_has_run.py`.
