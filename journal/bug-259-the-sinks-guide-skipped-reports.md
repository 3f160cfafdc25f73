# Bug 259: the sink's guide skipped the reports that a lagging sink had yet to deliver

Status: fixed.

Found by a tester who read the guide.

After a restore, `docs/kafka.md` and the refusal of an old cursor both said to begin again from the time that `restore` gave. That time is after every report that the restore keeps.
So a reader that was behind never got those that it had yet to read, and nothing said so. Only `restore` itself, and its guide, added that the reader must have caught up.
The advice for expired reports had the same flaw, since the time that it gives is one shard's, and another may still have older ones.

The guide and the sink's error now say to begin again without `--since`, and when that flag is safe. The refusal gives the condition too. The cost is more repeats.

This was shown by reading alone. `processes/restore.rs` checks the refusal's words, and `sinks/kafka/tests/exactly_once.py` already shows that `--since` leaves out older reports.
`a_sink_that_must_begin_again_is_not_told_to_skip_what_it_has_not_delivered` checks the refusal, the sink's error and the guide. It failed with the sink's old words put back.
