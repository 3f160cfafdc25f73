# Restarts that need no doubt

## The problem

Every restart was doubted, because the disk might have been swapped. With one server away, two crashes stopped a shard until it came back or an operator
removed it: for four minutes on 30 machines, and for 22 s in the drill. Crashes come in groups, since they share a cause.

## The options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| A mark of clean shutdown on the disk | It is rolled back with the disk, and a crash leaves none |
| Wait a while, and then trust | A timeout cannot tell two restarts from two old disks. [It failed 139 seeds of 2,000](doubtful-replicas.md) |
| Peers remember how far each replica had acked | The peer that knows may be the one that is away |
| A counter in a TPM | It would survive a reboot, but is far too slow to advance at every sync |
| **Note each sync in a tmpfs** | Chosen. It outlives the process and dies with the machine, for one `pwrite` in each turn that follows a sync |

The note holds each replica's synced term and the index and term of its last synced entry, which name the whole log up to there. So it needs nothing from the
storage layer, and an old disk that has lost nothing of one log still counts for that log. No vote is noted: a replica never votes in the term that it wakes in.

## The hard part: a proof that is true, and stale

A server stops on one machine, runs on another from a copy, and goes back. The disk there still matches the note. Restoring the note together with the disk is
the same case. Only peers can know, and they do: the other run was vouched for on three of the other four voters, so every quorum includes one whose log has that
entry. Whoever counts a proof therefore looks for the last vouch for that server in its own log. It took three tries to say which vouch.

| Rule | What broke it |
|---|---|
| The last vouch names the proof's incarnation, or the new one | A deposed leader vouches for whoever it hears, and so makes a stale proof good. Found in review, before any code. The model finds it too |
| The same, but a vouch for the new one must be committed | A late message makes a leader vouch again for the dead incarnation, and that entry does commit. Found by reasoning, and now a scripted test |
| **Skip vouches for incarnations since the proof began. The next must be the very entry, by index, that the proof began with** | Chosen (`replication/src/lineage.rs`) |

A resumed replica could have kept its old incarnation's vouch for ever. We vouch for it afresh, because that is what makes a copied note useless afterwards.
A note that is copied and restored with no restart in between cannot be caught, any more than a snapshot of a running machine can. [The limits](../docs/limits.md) say so.

If none of the voters that saw the later run can be heard, the others are at most two, and so no quorum.

## Evidence

The model loses nothing in 10.5 million states with an election and three faults, or in 1.2 million with four faults. Each check was then taken out in turn:

| Taken out | Replication simulation, of 400 seeds | Whole-server simulation, of 400 | Scripted tests that fail |
|---|---|---|---|
| The log's vouches | 16 | 39 | 2 |
| The last entry | 2 | 44 | 1 |
| The term | 0 | 0* | 1 |
| The vouch's index | 0 | 0* | 1 |

The whole-server simulation at first found **none** of these, and the starred runs are from then. Random faults seldom roll back the one replica that matters and then
cut off the two that know better, so it now has a fault that does exactly that (`storm/ambush.rs`).

In the drill, with one server of 15 away and two killed for a second at 60,000 reports/s, the worst second's p99 fell from 22 s to 2.51 s, and to 2.54 s in a second run
with shorter election timeouts. Both were on a machine that was busy with other work. The outage itself is 1 s of that.

A shard that must still wait, after two reboots, no longer waits for history as well: a replica is vouched for once it has the snapshot and the log. With one replica
being rebuilt at 1 MiB/s and two others restarted without proofs, the next ack came in under a second, in 3 runs of 3.
