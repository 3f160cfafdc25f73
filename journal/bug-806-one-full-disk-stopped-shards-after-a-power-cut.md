# Bug 806: one full disk stopped shards after a power cut

Status: fixed for one full disk, and open for two. Found by a tester of the core.

One disk of five was `full`, and its shards went on without it. After a power cut they needed all five voters, so they sent it all that it had missed. It ran out of room and left service, and the other four waited for it.

A full voter answers heartbeats, so it was never [marked away](absent-voters.md). Three rules are new:

- A lone voter that has fallen behind on a full disk is marked away.
- While it is full, it stays away and is sent nothing, unless the others are too few without it.
- No voter's return is proposed until the leader has recovered. A return in the log makes rebooted replicas wait for that voter again.

The model already lets a leader mark any voter away or back at any time, so these change only when that is done.

The cost is that of [bug 813](bug-813-two-fail-as-a-third-returns.md). If two more voters fail beside a full one, the shard now stops answering queries too. Before, it only refused reports.
Only one voter can be away, so with two full disks a power cut can still leave a shard waiting until room is made.

`a_full_disk_that_has_missed_more_than_fits_stops_no_shard_after_a_blackout` shows the fix, and `known_issue_806_two_full_disks_stop_shards_after_a_blackout` what is left.
