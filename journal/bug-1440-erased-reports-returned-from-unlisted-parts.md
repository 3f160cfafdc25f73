# Bug 1440: erased reports returned from parts that no manifest listed

Status: fixed. Found by a tester of the fix of bug 1051, which caused it.

Every copied log had a van's erasure, and after the restore 20 of its 40 reports could be read.

**Cause.** Another source's erasure is cut down to the reports that the restored session counts. An unlisted part then raised that count.

**Fix.** The restore keeps those erasures as they were given, and applies them again once it has counted more reports.

**Test.** `sources/erasure_of_an_unlisted_part.py`.
