# Bug 806: one full disk stopped shards after a power cut

Status: fixed for reboots. Beside an empty disk it is [a limit](../docs/limits.md#when-a-shard-waits), which loses nothing. Found by a tester of the core.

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

The model had passed that draft because it allowed four faults, and the loss takes eight. Its scenario `witnesses that restart` allows only restarts, and more of them. It shows the loss as the flaw `AWitnessMayHaveAProof`, and needs only one witness.
`a_witness_whose_process_has_restarted_three_times_loses_no_entry` plays that order on real replicas.

## A full voter that has not rebooted

If two others rebooted and the full server did not, it was still sent all that it had missed, and left service.

| Option | Outcome |
|---|---|
| It gives up being recovered, as if it had rebooted | Safe, but it could no longer stand in for two others, which is bug 1090 again. Not built |
| **It pledges to vote as if it held the entry** | Chosen (`replica/pledge.rs`) |

The leader asks once the others have saved the entry. The witness then helps no log that lacks it, its own included. It leaves no proof until it has caught up, so a restart makes it a witness of the first kind.
With a pledge any full voter may be a witness, even one that is recovered, blank or marked away. An unsafe recovery voids the pledge. The two messages belong to group version 3, so until an upgrade is finalised only rebooted voters are witnesses.

A full server also takes no more of what it has missed than leaves it 1.1 reserves. Our first draft let the last append through, and counted no overhead for an entry. A server ran out of room that way. Our second counted too much, which was [bug 1400](bug-1400-a-full-voter-refused-what-would-have-fitted.md).

The model loses entries without the pledge (`AnyVoterMayWitness`), and if a proof outlives it (`AProofOutlivesAPledge`).

## Costs and tests

- Three that are not blank must save. So an empty disk beside two full ones waits for room, if what they have missed does not fit. We tried counting a recovered witness among the three, given three copies. With more faults than its scenario usually allows, the model then lost entries to replaced machines. `stalls/full_voters_refuse_what_would_fit.py much` is expected to fail.
- A full voter stays unrecovered after a power cut until it has room, even if what it missed would have fitted. Until then it cannot stand in for two others. So does one whose process restarts after a pledge.

Every scenario of the model allows both kinds of witness. The replication simulation has a mix for each, and one storm in three ends with an ambush for them. The four tests in `testing/simulation/tests/full_disks.rs` that call `black_out_beside_full_disks` show the fix.
