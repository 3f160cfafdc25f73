# Bug 141: a purge of the log deletes dropped entries that may be the last copy

Status: open.

A start drops a replica's entries when they follow a gap, as when its checkpoint is lost. They stay in the log's files, dead. The fix of bug 57 keeps a wipe off them while the replica is blank,
but the engine's ordinary purge still deletes those files as the server's other logs go on. It matters only if the shard's other copies are lost too, and no command reads such entries back.

The next step is to write the dropped entries into `entries.damaged`, which is empty today, and which a wipe already removes in due course.

The test is `known_issue_141_entries_that_a_start_has_dropped_stay_on_the_disk_while_their_replica_is_blank` in `storage/tests/disk/log.rs`.
