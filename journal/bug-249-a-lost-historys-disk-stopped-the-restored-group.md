# Bug 249: a lost history's disk stopped the restored group

Status: fixed. Found by a tester of the operator's tools.

A server was added after a cold copy. After `restore --in-place` it was added again, as the guide says, with the disk that it had. A shard that it had held stalled. If it had replaced another server, every shard did. `status` blamed the network.

The two histories go on from one log, so they give the same terms, indexes and generations to different entries. In a trace, the server's control log ended at generation 4, term 19, and the restored one was at generation 1 with the same terms behind it. A later generation tells a replica that its own voters have been superseded, so no leader lasted. The server took the restored directory and kept its logs, since nothing tied a log to a history.

Two rules now keep them apart (`server/histories.rs`).

- Every frame names its sender's history. Servers of different histories exchange only directories, so no vote, entry, piece or time passes between them.
- A disk joins a new history only while the restoration has the group shut. A server with logs that first hears of it once it is open stops, with an error that says to move its data aside. It saves nothing of that news and deletes nothing, so a restart ends in the same way.

`restore` waits up to 10 s for every server to hear that the group is shut, and names the rest.

The cost is that a sound disk must be emptied too, if its server was down throughout the restore: nothing tells it from a lost history's. Counting such a disk as empty was the other choice. Its logs would have had to be deleted or moved unasked, and they may be the last copy of the lost history's reports.

Two kinds of disk were let in as before. One was a copy that was made file by file, which was taken for the cold copy. The other had lost its directory, and so did not say which history it was of. That was [bug 269](bug-269-some-disks-of-a-lost-history-are-still-let-in.md).

`added_again_on_a_lost_historys_disk.py` failed without the fix. `a_server_that_missed_a_restore_stops_until_it_has_an_empty_disk` holds the second rule in simulation.
