# Bug 1648: the one question left out a garbled object

Status: fixed. Found by a tester of restores.

Given a disk that could not mend a garbled object, `restore` showed no loss without a terminal. With `--yes` it then agreed to that object, as in bug 874.

**Cause.** A segment that is to be written again from the disks is not among those that the dry run checks. Its object was taken as it was, and only reading it back showed the damage.

**Fix.** The step that takes an object as it is now compares its checksum too.

**Test.** `sources/question_hides_a_garbled_object.py`.
