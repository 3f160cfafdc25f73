# Bug 141: a purge of the log deleted dropped entries that may be the last copy

Status: fixed. Found by review of earlier fixes.

A start drops a replica's entries when they follow a gap, as when its checkpoint is lost, or follow a damaged entry. They stayed in the log's files, dead. The fix of bug 57 kept a wipe off them
while the replica was blank, but the engine's ordinary purge still deleted those files as the server's other logs went on. It mattered only if the shard's other copies were lost too.

Now the start first copies every one that can be read to `log/entries.damaged`, or `entries.2.damaged` and so on, and syncs it. A wipe removes those files as it does the others that were set aside.
Each holds the log's id and a list of (index, term, type, context, data), in the form of a checkpoint's file (`storage/src/disk/checksummed.rs`). As with every damaged file of the log, no command reads it back.

It costs room for one copy of those entries until the next wipe. A server that has no room for it stays out of service, and says which file it cannot write.

The tests are `entries_that_a_start_has_dropped_stay_on_the_disk_while_their_replica_is_blank` and `sound_entries_beyond_a_damaged_one_are_set_aside_and_never_over_earlier_ones`
in `storage/tests/disk/log.rs`. Both failed without the fix.
