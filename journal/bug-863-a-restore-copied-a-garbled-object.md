# Bug 863: a restore copied a garbled object

Status: fixed. Found by a tester of restores. One flipped bit cost 50 reports that five disks had.

**Cause.** Objects were judged by name and length.

**Fix.** Objects that a disk might mend are checksummed first. One that nothing can mend is kept and named, and the advice is then to keep the sources. Every new object is read back, which costs another read of the archive.

**Test.** `testing/reproductions/sources/garbled_object_*.py`.
