# Bug 806: one full disk stopped shards after a power cut

Status: fixed, but open where the full server itself keeps its power. Found by a tester of the core.

One disk of five was `full`, and its shards went on without it. After a power cut they needed all five voters, so they sent it all that it had missed. It ran out of room and left service, and the other four waited for it.

Our first fix [marked the full voter away](absent-voters.md). That did nothing for two full disks, and caused bugs [1090](bug-1090-making-room-did-not-resume-a-shard.md) and [1091](bug-1091-a-full-voter-took-the-only-away-mark.md), so it was undone.

Rebooted replicas wait for all five to learn that no later leader was elected, and not to get five copies. So a full voter is now a *witness* (`replica/witnesses.rs`):

- An entry is committed once every other voter has saved it, and each witness has then answered a heartbeat in the leader's term.
- Three of those that saved it must be neither blank nor marked away. An unsafe recovery has no witnesses.
- A witness has rebooted, and the log has not marked it since.
- It is given no mark and no entries while that is enough. Elections, reads and formats are unchanged.

Three drafts were unsafe:

- One took any heartbeat that was later than the entry. But the witness might then be elected without the entry, by voters that go back to old disks and ack it. We found that by reading, since the model's commits are one step.
- One let a recovered voter be a witness. The model lost entries in four steps: witnesses and a saver's former machine made a quorum. That is now its flaw `AnyVoterMayWitness`. 400 seeds of the replication simulation had passed.
- One took any voter that the leader counts as recovering for one that has rebooted. But after three restarts of its process, a voter's proof fails only by a log that has the first restart's mark, and an older log counts it as recovered. So a voter that shows any proof is no witness. A tester of this fix found that by reading, and then lost 20 acknowledged reports on real processes. That is `saved/restarted_witnesses_lose_reports.py`, which is `manual` since it depends on timing.

So if two others reboot and the full server does not, it is still sent all that it missed. If that does not fit, the shard waits until room is made: `known_issue_806_two_reboots_beside_a_full_disk_stop_shards`. What is left to try is to have it give up being recovered.

The cost is that a full voter now stays unrecovered after a power cut until it has room, even if what it missed would have fitted. Until then it cannot stand in for two others.

Every scenario of the model allows witnesses. The replication simulation has a mix with them. `a_full_disk_that_has_missed_more_than_fits_stops_no_shard_after_a_blackout` and `two_full_disks_stop_no_shard_after_a_blackout` show the fix.
