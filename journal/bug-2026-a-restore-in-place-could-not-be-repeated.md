# Bug 2026: a restore in place could not be repeated

Status: fixed. Found by a tester of restores.

`restore --in-place` was killed while it printed its result. The repeat said that `restore-begun` already held a group.

**Cause.** The file that marks a restore as unfinished was deleted before the folder was renamed.

**Fix.** It is deleted after that.

**Test.** `sources/in_place_is_killed_as_it_prints.py`.
