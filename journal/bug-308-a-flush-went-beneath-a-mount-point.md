# Bug 308: a first flush went beneath the mount point of a detached disk

Status: fixed. Found by a tester of the servers.

The data disks were unmounted lazily for a second, just as a shard made its first flush. The checkpoint and pieces were written beneath the mount points, and the log was then cut on the real disks.
Once those were mounted again, the shard had neither.

The log writes through files that it keeps open, while all else goes by path, and a replica's folder is made with any missing parents. Nothing checked that the path still led to the directory that had been locked.

That is now checked, by device and inode, before and after each job that writes and each opening of the storage, and at each listing. A server for which it fails leaves service and says why.
It comes back when the path leads to that directory again, or to one with its mark and a log, since a disk may return as another device.

The cost is four `stat` calls for each flush, and that a server must be restarted to take up an empty disk that was mounted under it.

`a_first_flush_does_not_go_beneath_the_mount_point_of_a_detached_disk` and the test after it, in storage's `data_dir.rs`, fail without the fix.
