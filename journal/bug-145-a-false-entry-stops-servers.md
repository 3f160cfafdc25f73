# Bug 145: a stolen server can commit an entry that stops servers

Status: open. Found by review of the fixes of bugs 72 to 95.

A thief who rewrites a server's code can pose as the leader of any shard, and commit reports whose numbers do not follow on from their session's. Each holder stops at its next flush, and again at each start.
That takes its other shards with it.

A replica stops there on purpose, since such a record could also mean that its own state is wrong. Only a leader keeps sessions up to date, so a follower cannot tell before it has saved the entry.

Since [bug 144](bug-144-raft-messages-crashed-servers.md), an entry that cannot be read is refused. Passing over a record that does not follow on was considered and not tried: after a fault of our own it would drop
acknowledged reports in silence. A fix needs followers to keep each session's next number, as of the end of their log, and to refuse the entry. The values in a checkpoint that can be read are not checked either.

`known_issue_145_reports_that_do_not_follow_on_stop_no_server` shows it. Random commands stopped no follower in 3,000 runs of `no_run_of_commands_crashes_a_follower`.
