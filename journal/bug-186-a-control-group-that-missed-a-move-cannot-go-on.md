# Bug 186: a control group whose survivors missed a move could not go on

Status: fixed.

Found by following [bug 184](bug-184-unsafe-recover-hung.md) to the control group.

Two of its voters were down while a move settled, and the other three were then lost for good. Neither survivor might lead, so `unsafe-recover` refused. A group with no archive and no copies of its disks had no way on.

Three ways were weighed. The first two were rejected by reading the code, and were not run.

| Way | Why not, or why |
|---|---|
| Waive the settled move | The survivors' membership names former voters, which are alive and blank, so the log is not short. That needs new rules for who votes |
| `recover` | It rebuilds the directory, and not the log. It would lower the settled point, but a quorum would still need those former voters. They would have to be abandoned too, with their shards' replicas, and every setting would be lost |
| Name an heir, as for a shard that is given up | It needs no new rule for votes, so the model of quorums is unchanged |

The root key now names the survivor that has applied most as the heir. It replaces its replica with a checkpoint just after the settled move, 1,024 generations on. The voters are the heir and other holders, of which at least three are lost. So the log is short, and is elected and repaired as after any unsafe recovery. Its leader drafts from the directory that gossip has, on which the command has already made every server agree. Nothing is lost that another unsafe recovery of the control group would keep.

A shard's heir asks the control group whether its log has begun already. This one cannot, so two other things keep it from beginning twice:

- Only a replica of the old log may begin, and beginning replaces it. If the heir is wiped or lost first, the command is run again, and names the other survivor.
- The root key's word holds only for the settled point and the holders that it was given for. So it lapses once the new log settles, and means nothing to a restored group.

The signed unsafe recoveries have one more field. A control group that has no replica left at all still needs a restore.

`a_control_group_whose_last_replicas_missed_a_move_goes_on` and `the_control_groups_heir_may_restart_lose_its_disk_or_be_lost_itself` show it in the simulation, and `commands/control_group_missed_a_move.py` on real processes.
