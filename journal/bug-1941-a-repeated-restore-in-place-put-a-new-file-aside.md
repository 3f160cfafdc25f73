# Bug 1941: a repeated restore in place put a new file aside

Status: fixed. Found by a tester of restores, by reading.

If `restore --in-place` was killed while it moved the new group's files, its repeat could put the new `revocations.json` among the old group's.

**Cause.** Each run began by putting that file aside, whoever's it was.

**Fix.** The new group always has one, so it replaces the old one like any other file.

**Test.** The second repeat in `sources/in_place_is_killed_as_it_prints.py`.
