# Bug 98: a full server kept its whole copies

Status: fixed. Found by the review of 7bb62ac.

While one holder was away, the others wrote whole copies, and one of them filled up. It never deleted them when the holder came back, and acks later stopped with all five up.

A full replica is sent no entries, so only a checkpoint can tell it what it may delete. It asked for checkpoints only if retention or an archive was set. And only a flush makes a
checkpoint, so a shard that was quiet, or that refused reports, had none to give.

A full replica now always asks, every 5 s. A leader that sees one hold needless pieces, or lag a revision of the manifest, ends a flush for it even if there are no reports
(`shard/history/left_behind.rs`). That costs one small or empty segment for each change in what the replica has to hear, and at most one in 5 s. The command is new in the log's format.

`a_server_that_whole_copies_have_filled_deletes_them_once_the_absent_holder_is_back`, in `simulation/tests/full_disks.rs`, shows it with and without reports.
Its flushes are so small that it passes without the leader's part, which `so_does_one_whose_shards_would_not_flush_by_themselves` shows.
