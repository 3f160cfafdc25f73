# Repair that does not finish

Five faults had one cause. A replica counted as caught up only when it held every segment, and it was expected to hold them all for ever.
Nothing recorded which segments existed or who had them: the file names were the truth, and each disk looked after itself. The cure is the
[manifest](writing-less.md), with history repaired apart from voting.

| Fault | Cause | Why our checks missed it | Now |
|---|---|---|---|
| One old segment missing on every holder stopped a follower for ever | A fetch saved the checkpoint only after every segment under it | A simulated fetch was one atomic copy that could lack nothing, and real tests always left one good copy | A fetch brings the checkpoint alone. `status` lists what nobody has, and `write-off --history` gives it up |
| A leader with a damaged segment failed queries | It read only its own disk, and waited for its own repair | Our test allowed a query to fail "while the damage is found", and its segments were repaired in milliseconds | A lookup goes to any holder, or decodes three other pieces |
| A fetch for a replica that had moved away was never cancelled | The disk would cancel it on a discard, but the server sent no discard until the fetch had ended | Each half had a test, and simulated fetches took 1.5 s at most | A discard waits only for flushes and checkpoints, and stops every task |
| The scrubber might never reach later shards | It began at the first shard after each start | Its one test had one segment and no restart | It saves its place |
| A backlog outlasted a blackout | Below | The simulation's copies took the same time whatever their size | Below |

The first three are tests on real processes, in `processes/history.rs`. The second and third failed on the commit before the fix. The first
was seen at `e0146a7` with a script that takes the same steps. The scrubber's test stops each of three lives after one piece; the old code had no
way to be asked that.

## The backlog, and the shard that was copied four times

A fetch copied a checkpoint's segments, asked for the next checkpoint, and went round until that stood still. It logged "copied shard N" at
each round. We had reasoned that each round would be several times shorter than the last, which holds only while copying far outruns the
shard. The audit flushes every 128 KiB, each segment took a TLS handshake, and after a blackout the shard was taking a backlog as fast as it
could. So the replica chased its leader, and could not vote meanwhile. The audit's next two faults then restarted other replicas, which
needed that vote.

The machines and their logs are gone, so that is an inference. We did reproduce the chase on one machine, with flushes of 128 KiB, 900 kB of
reports a second, repair held to 1 MiB/s, and a follower that had been away for 8 s:

| | Voting again after | Copies of the shard |
|---|---|---|
| `e0146a7` | Not within 75 s | 8, and still going |
| `9b8a0e5` | 1.3 s | One checkpoint |

## What we nearly got wrong

- **A jump to a peer's checkpoint can destroy a third copy.** Three replicas have a flush in their logs, and one goes away before it learns
  that the flush is committed. When it returns it would take a later checkpoint and drop its log, with no disk lost. It now first commits,
  flushes and writes in full any unsealed flush whose last entry it holds. Our first story for this passed with the rule taken out. The second fails.
- **The log's last vouch does not name the live process.** We first checked inventories against it. A late message can have a dead process
  vouched for after its successor, and that server's inventories were then ignored for ever. Random seeds found it in the first 200.
- **A move could not end while two of the voters that stayed were full,** since a seal needs all five. Old holders may now go once the new
  ones protect everything, sealed or not.
