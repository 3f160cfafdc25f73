# Bug 1651: a killed restore's half-written upload outlasted an erasure

Status: fixed. Found by a tester of restores.

A restore was killed, and repeated with earlier disks. `erase --now` later exited 0 while a file `*.parquet#1` in the group's own folder had reports.

**Cause.** Listings hide unfinished uploads, so the fix of bug 1348 missed them. A purge spares those of flushes that it has yet to count.

**Fix.** Before it founds the group, `restore` aborts every unfinished upload in that folder, as a purge does. On S3 that takes the upload's id, so it now leaves the same receipt as servers do. No test covers that receipt, which takes an object of over 8 MiB.

**Test.** `sources/repeat_after_a_half_written_upload.py`.
