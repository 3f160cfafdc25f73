# Bug 860: a brief unmount deleted a shard's only backup

Status: fixed. Found by a tester of restores.

A folder was away for 0.1 s. `revoke` succeeded and `status` said `healthy`, but the shard had no backup.

**Cause.** The backup was written to the bare mount point, and read back from there. The mark was looked for only before and after. The earlier backup was then deleted from the real store.

**Fix.** Each request to a folder opens it, finds the mark through that descriptor, and works through the same descriptor (`archive/src/store/folder.rs`). That covers every request of
the servers' own connection, and of the table's keeper. A bucket has no such handle, so a backup also counts only once a single listing shows it beside the last.

| Option | Why not |
|---|---|
| Look for the mark around each request | It narrows the window, and leaves it open |
| Keep the folder open for good | It could then never be unmounted |

**Cost.** Three system calls and a task for each request to a folder, and one listing for each backup. Without `/proc`, the mark is only looked for just beforehand.

**Tests.** `a_bare_mount_point_takes_no_write_and_shows_nothing_to_be_absent`, and `testing/reproductions/sources/backup_that_reaches_another_store.py`.

The extra request made backups slower, and the rest after each is nine times as long as it took. So an erasure took over 10 s to reach a backup.
At first a test was given 20 s, which hid that. Now an erasure cuts the rest short, and the test has 10 s again.
