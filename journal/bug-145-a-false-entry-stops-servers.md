# Bug 145: a stolen server could commit an entry that stopped servers

Status: fixed. Found by review of the fixes of bugs 72 to 95.

A thief who rewrote a server's code could pose as the leader of any shard, and commit reports whose numbers did not follow on from their session's. Each holder stopped at its next flush, and again at each start.
That took its other shards with it.

A replica stops there on purpose, since to pass over a committed record could drop acknowledged reports in silence. Only a leader kept sessions up to date, so a follower could not tell before it had saved the entry.

A follower now keeps each session's next number, as of the place in its log where new entries would go. It drops a message whose entries would leave a gap or a repeat, or would import a session over reports of its own.
No honest server then holds such an entry. That also covers a fault of our own in a leader, whose entry is now never committed. The message is counted as `invalid_entry`, which has an alert, and the storms fail if an honest leader causes one.

A false checkpoint gave two more ways to the same end:

- It could be laid under entries that the log already held. A checkpoint is now refused unless those follow on from it, and no entries are added while it is being saved.
- It could set a session's count back, so that two segments held the same report, and their compaction stopped the server. That compaction now fails with a warning, and its inputs stay.

A follower cannot tell whether a checkpoint is true, so a thief can still spoil a shard with one, as [the threat model](../docs/threat-model.md#what-we-do-not-defend-against) says.

The cost is a table of sessions at each follower, and a third pass over every entry. The table is built again from the memtable after a start, after leading, and when entries are overruled. None of that has been measured.

`reports_that_do_not_follow_on_are_never_taken_into_a_log`, `a_checkpoint_is_never_laid_under_entries_that_do_not_follow_on_from_it` and `segments_that_repeat_a_report_are_not_compacted_and_stop_no_server` show it,
and each failed without the fix. `no_run_of_commands_crashes_a_follower` and `no_false_number_in_a_checkpoint_crashes_a_follower` look for other ways, and found none in 3,000 and 1,500 runs.
