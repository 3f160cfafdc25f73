# Losing three replicas: wait, say why, and go on only when told to

`remove` refuses a third replica of an unrepaired shard, but each server judges by its own directory, so a partition gets round it
([the audit](audit.md), finding 5). Nothing was lost by that, since fewer than three were never a quorum. But `status` spoke of an election,
and the shard was stuck for good. So was the control group, if it had lost the same three, and then keys would run out in a day.

## The options

None was measured: the question was which can be made safe.

| Option | Why not |
|---|---|
| Start the third server on an empty disk | It already worked, and that is the trouble. The group cannot tell that entries are gone, so it may grant a range of nonces again and revive a dead key |
| Abandon the shard, and enrol its vehicles again | Safe, but it means new credentials in thousands of vehicles, and is no help to the control group |
| Found a new log from one survivor's checkpoint, as etcd does | Somebody must choose the survivor and five new voters. That is the control group's work, and it may be among the lost, with no way to add a server |
| **Let the survivors be a quorum, for repair alone** | Chosen. An ordinary election finds the best log, the control group revives in the same way, and the usual move rebuilds the rest |

## What it needed

Each row was undone in turn, and a test failed.

| Danger | Rule | Test |
|---|---|---|
| An ack on two disks | A leader with fewer than three voters answers nobody | `two_replicas_acknowledge_nothing_...` |
| A grant of nonces that only the lost three knew of | A grant's top 8 bits count the group's write-offs, and the shard moves to the new count before it may repair itself | `nonces_that_only_the_lost_servers_knew_...` |
| A key that only they knew to have ended | The shard moves to a new series before it may repair itself | `a_key_that_only_the_lost_servers_knew_...` |
| A learner has applied more than the voters that are left | Every holder must vote, member or not | `a_learner_that_has_committed_more_...` |
| A log that ends in a later term lacks a committed entry (figure 8 of the Raft paper) | A vote names the voter's last committed entry, and counts only if the candidate has it | `a_voter_with_a_later_log_...` |

Two more dangers are beyond what a replica can see, so `wrenfield write-off` checks for them and refuses. A server that is running but
cut off may know a later directory, or be one of the lost three. And a survivor that was part way through a copy may hold a segment of the
history that is lost, under the number that the shard's next cut will take.

## What else only they knew

The first rule for keys raised the floor to the period's last step. [The audit](audit.md) got round it twice. A key collected for the *next*
period came back, though a later handshake had ended it (finding 7). And a lost `rekey --fresh` brought back the old series, while vehicles
that had stored the new handshake key were locked out, with `status` healthy (finding 8). Again none of the options was measured.

| Option | Why not |
|---|---|
| Change the next period's step, as a new era does | The lost three may have had an era of their own, and reached that step. It does nothing for finding 8 |
| Count write-offs in each generation | Sound for finding 7, and spares other shards. But finding 8 needs a new series anyway, so it would be a second rule |
| Tell the operator to repeat `rekey --fresh` | The old series works until then. And the same series with other seeds makes vehicles' packets look forged, which draws no hint |
| **Make every write-off a fresh rekey** | Chosen. One rule ends every key, however it had been ended. It costs the root key, and a handshake for every vehicle |

The authority notes each series before anyone sees it, so the write-off's is beyond even an interrupted command's. Its signed key spreads
in the same message as the write-off, so no server knows of one without the other, and the command can be interrupted. We then went through
all else that a log holds:

| Lost | What happens |
|---|---|
| Seeds minted ahead | They go with their series |
| A longer retention, or none | The shorter age would have deleted reports for good, so a control group that is short turns retention off |
| An `add` | That server's directory had a higher version, and replaced the group's when it next started. Directories now compare by series first |
| A `remove` | If it was run beside the root key, `revoked.txt` still names that server, so `write-off` finds it silent and stops |
| A `drain` or a `revoke` | It is undone, and the command says to repeat it |

## The simulation

Random faults, then three servers killed for good, then a write-off. No replica that is left may ever apply anything but what the others did.

    REPLICATION_SEEDS=20000 cargo test --test simulation write_off -- --nocapture

Of 20,000 seeds, 18,132 got as far as a write-off; the rest had already lost more than three. 4,306 lost committed entries, and none diverged.
17,977 were whole again in 30 s, and 155 waited. Of 12 such waits that we read, in a shorter run, ten had only survivors older than the last
finished move, and two had a learner ahead of the voters. [The operating guide](../docs/operating.md) covers both; for the first, see [bug 184](bug-184-unsafe-recover-hung.md).

The simulation's first two failures were its own: it fetched a checkpoint from a dead server's disk, and judged a read from before the write-off
by entries that had since been lost. The first is what suggested the danger of half a copy. A review then found that a real fetch can do the
same, by saving a checkpoint and only installing it once its dead peers have timed out, so `write-off` refuses while one is under way. It also
put back what those mends had dropped: reads under way are judged by what is left, and a second test starts the faults before the group is
founded. There, 421 of 4,000 seeds had committed nothing and never began, since founding takes all five. With the rules for learners and for
figure 8 undone, its default 400 seeds still pass, so only the scripted tests guard those.
