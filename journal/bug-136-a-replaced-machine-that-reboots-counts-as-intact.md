# Bug 136: a replaced machine that reboots counted as an intact disk

Status: fixed. Found by review of earlier fixes.

Server 5 was replaced, and the replacement saved a report with servers 1 and 2. Those two then started empty, the replacement was lost, and the first machine started again on its old disk.
The shard elected a leader without the report, where it should have stopped.

The fix of bug 4 judged only a process that claimed to be recovered. One that had restarted claimed less, and counted among the three that are not blank when all five vote.

A mark now says whether it is for a new disk. Such a mark is a *join*. A disk keeps the index of its own, every message carries that, and the replica counts as blank in any log that has a later one.
An ordinary restart makes no join, so no number of blackouts makes a sound disk blank. A former disk counts again once it has joined again and saved that. `status` lists it with the empty ones.

| Option | Result |
|---|---|
| A disk is blank if it lacks any later mark | The model calls a sound disk blank, after a crash just as its mark was made |
| Heed a join only once it is known to be committed | The model loses entries: the replacement can vote before the others know that |
| Compare with the last mark in the disk's own log | Not built. A leader may send the old disk its replacement's marks, and not the report |
| **Heed every join, committed or not** | Chosen |

A join that is never committed could then cost a sound disk its standing, as when three servers start without their disks mounted. So a leader makes one only while it knows of a quorum without the blank replicas.
While a `restore --in-place` is under way, joins are not heeded, since the operator has accepted disks of any age.

**What it costs.** Replication messages are version 7, with one more varint. Storage's small files are of format 10. A former disk that joins again takes one more sync.
A shard now stops if three of its disks are empty or former ones, even where nothing was saved on their replacements. A snapshot of the same disk is still not noticed, unless its server has joined since.

The model's scenario "a replaced machine reboots" allows any four replacements, wipes and reboots. It loses entries without the rule, and nothing with it, in 0.4 million states. It was run once with an election and a failed round
as well, in 23 million. The tests are the last five in `replication/tests/interleavings/replaced.rs`, and
`a_replaced_machine_that_reboots_beside_two_empty_disks_stops_its_logs_until_an_unsafe_recovery` in `simulation/tests/restarts.rs`.
