# Bug 1766: a part that 0.2.0 saved was saved again after a spell with a tracker

Status: fixed. Found by a tester of the fixes.

A gateway's session that was last written by 0.2.0 lacks the mark of bug 1366, so it left no stop if it was taken away before that gateway's next call.

Nothing in such a session tells it from a tracker's. So every key that has been used now leaves a stop, and the mark only decides which stop a full shard forgets: an unmarked one goes first. Replaced trackers therefore displace no stop that was kept before.

Each replaced tracker now takes up to 80 bytes of its shard's checkpoints, within the same limit of 32,768 stops.

A shard that has that many may have forgotten a gateway's stop. It then answers [`doubtful`](the-group-issues-writers-numbers.md) to a part whose bytes it has, where `conflict` had it saved twice.

The tests are `gateways/part_from_before_the_upgrade.py` and `replaced_trackers_displace_no_gateways_stop`.
