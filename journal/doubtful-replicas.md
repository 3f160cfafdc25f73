# Doubtful replicas: what the rule needed, and how we know

A server cannot tell that its disk is old or empty, and plain Raft then loses committed entries. The design's answer is that a quorum is
three trusted replicas or all five. Its own trial left out membership changes, checkpoints, reads, removals and unsynced writes.

## The simulation

`crates/core/replication/tests/simulation` runs real replicas on eight servers through 40 s of faults: loss, copies, late messages, one-way
partitions, stalled links, pauses, 2 s syncs, power cuts, blackouts, old and empty disks (log and checkpoint also of different ages),
moves of up to three voters, and removals of dead and of still-running servers. It checks that all apply the same entries, that a commit
is on three disks, that a term has one leader, that no read or lease is stale, and that the group is whole 20 s after the faults end.

**100,000 seeds ran clean**, with 6.5M commits, 6.3M reads, 524,000 elections, 865,000 bad disks, 227,000 checkpoint installs and
123,000 removals (`REPLICATION_SEEDS=100000 cargo test -p wrenfield-replication random -- --nocapture`). The default is 400.

Each row is a throwaway patch to the source, run on seeds 0 to 1,999:

| Taken out | Seeds failed | Mostly by |
|---|---|---|
| 1. Dropping messages meant for another incarnation | 518 | `raft` panics: told to commit beyond its log |
| 1. Resetting `Progress` for a new incarnation | 346 | the same; once divergence |
| 2. Holding back doubtful votes | 263 | two leaders in a term 153, divergence 64 |
| 3. Clamping doubtful acks | 43 | divergence 35 |
| 4. Not counting doubtful heartbeat replies | 43 | stale lease |
| 5. Not waiting for removed servers | 728 | no recovery |
| 5. "No timeout": 2 s of silence counts as removal | 139 | divergence 62, two leaders 51 |
| Syncing before an ack | 1,037 | a commit on fewer than three disks |
| Not voting in the term that a replica wakes in | 4 | two leaders in a term |
| Dropping the old voters before a move counts as settled | 3 | no recovery |
| `settled_at` (below) | 1 | stale read |

Six more patches failed **no** random seed: trust on election, a repeated vote, the checkpoint's term, replies before the term is synced,
the sync of a replaced entry, and doubt in the outgoing half of a joint membership. So clean seeds say little about orders that exact.
Each now has a scripted test that its patch fails, five of them in `tests/interleavings`.

## Where we left the design

- **Being elected does not make a replica trusted.** The design said that it did. A replica votes for Y in term 3 and is rolled back. Y is
  removed but still runs. The replica wins term 2 with all that remain, and then Y's delayed request wins term 3 with the forgotten vote.
  With trust on election, the term 2 leader went on to commit. A leader now waits for an entry that names it, like any other replica.
- **No vote is saved, and none is repeated.** `raft` grants again to the id it voted for, so a candidate on an old disk was elected twice
  in one term. A vote is now void once its candidate restarts, and a replica never votes in the term that it wakes in.
- **Trust waits until the entry is synced**, not just applied. Reasoned only: otherwise one more crash undoes a repair that `status` showed as done.
- **An incarnation belongs to a replica, not a process.** Reasoned only: one that is deleted and made again would replay its own trust entry.
- **Vote requests are taken whichever incarnation they name.** They assume nothing about the receiver, and followers do not know each other's.

## Bugs found

- **A replica that left and came back was a third lost disk to the voters it had left.** The first simulation hid this, by counting such a
  replica against the limit of two. With the limit loosened, 1 seed in 20,000 had two leaders: two cut-off voters of the old five, one old disk,
  one removal, and the new empty replica. The directory now records where each move ended (`settled_at`), no replica helps an older log to lead,
  and the simulation no longer counts such replicas.
- **A late copy of a refusal stranded a follower for good** (1 seed in 50,000, after 90,000 clean ones). It pushed the leader's next index below
  what the follower had acked. `raft` mends that on a repeated ack, but we pass on only acks that are news. A stalled probe now starts beyond the ack.
- **Two candidates that could send but not hear held off an election**: see `election-timing.md`.
- One test was wrong: "a group is not founded again" left `may_found` to a coin toss, and passed by luck. It now sets it.

## The limit

The limit that we wrote here counted any five that had ever been voters together, while the guides counted only the present five. The simulation
was held to this one, and so hid a bug: see [former voters](former-voters.md). The limit is now stated only in [`docs/limits.md`](../docs/limits.md#lost-disks).
