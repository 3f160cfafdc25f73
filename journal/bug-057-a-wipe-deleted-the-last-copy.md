# Bug 57: a wipe deleted a damaged log that was the last copy

Status: fixed. Found by the review of 7bb62ac.

Ten minutes after a shard had left a server, that server wiped its log, and deleted a `*.damaged` file with the only copy of another shard's reports.

A wipe deleted all such files, whatever state the replicas were in. It is now put off while the log has any and a replica that belongs on the server is blank.
Where recovery drops entries without setting a file aside, it leaves an empty `entries.damaged` to the same end.
A file that is set aside also no longer takes the name of an earlier one.

The cost is that an erasure waits on such a server until its stopped shard has been recovered.

The test is `a_wipe_leaves_what_was_set_aside_until_every_replica_has_had_its_entries_back` in `storage/tests/disk/log.rs`.
