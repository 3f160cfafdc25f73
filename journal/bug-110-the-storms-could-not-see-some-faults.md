# Bug 110: the storms could not see some faults

Status: fixed. Found by the review of 7bb62ac.

The storms never looked at backups or `safe-to stop`, never held `status` to its bad news, accepted any `Expired`, and could not see erased bytes in compressed entries.
They now have these checks, none of which draws a random number. Each caught a fault that was planted in the system.

| Check | The planted fault |
|---|---|
| After each sweep and backup, a shard's latest backup names only objects that its store has | The sweep ignored the backup |
| When a purge ends, the backups have its erasure | Backups stopped at the first erasure, and the sweep did not wait for one |
| No server may be called safe to stop if one of its logs would be left without a running majority | `safe-to stop` counted one server too many |
| `status` reports no fork unless the storm revives former voters | It called slow servers forked |
| It reports no rollback and no lost history | It took a silent store for one with later backups |
| It reports trouble with the store, a disk's room, a clock or the number of servers only after a fault of that kind | It said that slow servers' disks were filling up |
| A reader that is refused as `Expired` has some unread report that is old enough | The feed refused a reader that had had every report |
| The search for purged reports looks inside compressed entries | The log's wipe did nothing, and the search of plain bytes was turned off |

The check of `Expired` has one exception. A reader that has fallen behind reads a window of several flushes in order of key. Once the first of those has gone, no server knows whether the reader had had all of it, so it is refused.
The check then asks that some report of that window be old enough.

News that a crash, a pause or a partition can cause, such as a silent server, is not matched with its fault. It must end within a minute of the group being whole.

A server that had lost the file that names its owner refused to start, and the storms gave it an empty disk in silence. Its error said only to check the path. It now names the file and says to make it again, and the storms do that.
`a_disk_that_loses_its_owners_file_while_stopped_keeps_its_history`, in `simulation/tests/damage.rs`, failed before.

The check of rollbacks led to [bug 147](bug-147-a-roll-did-not-tell-a-group-that-waited-for-its-store.md).
