# Bug 16: running out of inodes gave no warning

Status: fixed. Found by the review of 7bb62ac.

Servers whose disks ran out of inodes failed together, with no warning, since only blocks counted as room.

A disk is now as full as its blocks or its inodes are, whichever is worse: with a tenth of its inodes left, it has at most a tenth of its bytes free. So the same warnings, reserves and refusals apply.
`status` may therefore show less free space than `df` does. The forecast of when a disk will fill still follows only the bytes that the server writes.

The test is `a_disk_that_is_short_of_inodes_is_short_of_room` in `host`.
