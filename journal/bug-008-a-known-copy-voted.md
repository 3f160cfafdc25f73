# Bug 8: a server that knew its disk to be a copy voted with it

Status: fixed. Found by the review of 7bb62ac.

Three servers alone had the latest report. Two started empty, and the third on an earlier `cp -a` of its data directory, which it logged. The shard went on, a query gave 100 of 101 reports, and `status` said `healthy`.

Being a copy only kept a server from helping to begin an era. Its replicas counted as any restarted one does.

They now count as blank until they are marked recovered, unless a restoration that is under way accepts the loss (bug 134), or the machine's proof shows that the copy lacks nothing. The data directory stays known as a copy until all
its replicas count again, so a restart does not make it forget. Nothing is written to the log, so `restore --in-place`, or deleting `origin`, can still take the copy as it is.

A shard with three copied or empty disks now stops even where the copies were complete, and `status` says how to go on.

The model's scenario "known copies" allows any number of empty disks and known copies, within four faults, and loses nothing. `a_known_copy_is_not_the_third_disk_of_a_quorum_even_after_a_restart` in
`simulation/tests/restarts.rs` and `testing/reproductions/saved/known_copy_still_counts.py` show it in the code.
