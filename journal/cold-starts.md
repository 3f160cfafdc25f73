# Cold starts

## The problem

Three scripts on real processes each stopped a group whose every log had five live voters.

| What happened | Why |
|---|---|
| Five of ten servers died and were replaced. The other five restarted together, and never acknowledged again | Time needed most *members*, and a dead server is a member until an operator removes it. The same count set the date, and kept the control group from replacing any more servers |
| After a blackout one link of ten was broken, and a shard had no leader until it was mended | A quorum was all five. Only the server with the longest log could be elected, and it was at one end of that link |
| A cold start with clocks 55 years fast worked. Once the clocks were put right, no restarted server could learn the time | A server believes no time that is over 50 years ahead of its own clock, and the group's time now was |

## Who may read the wall clocks

| Option | Verdict |
|---|---|
| Count only servers that hold a replica | Kept. But a shard whose five voters are back still waits for half of the group |
| Any log with a quorum may also begin an era, at the earliest of its servers' wall clocks | Built, and dropped. Three servers that restart behind a partition, with clocks a month fast, took the whole group a month ahead when it healed. Time never comes back |
| **It may begin one after 3 s, at the time of its last entry** | Kept. A new era ends the keys whatever its time, so being behind is safe |

Only a log's leader begins an era now. Before, any server that knew of a leader could, even one on an empty disk that had applied nothing. With slow wall
clocks it then ran for a moment at a time before the group's founding, which is how two storms came to report [split keys](bugs-found.md).
Wall clocks count only from the founding to 25 years after it, which leaves room under the ceiling.

An era used to be named by its first moment alone. Two that start from the same log entry would then share a name, and a shard would keep its keys
through the gap between them. The name now has a random part.

## One broken link

These were reasoned about. Only the last was built.

| Option | Why not |
|---|---|
| Let the server with the longest log vote for a shorter one | Its last entry may be committed, with the other two copies on disks that have been rolled back |
| Let followers copy its last entries from it | A second way into a log, outside Raft's rules |
| Send every message both directly and through a third server | It doubles the traffic of a group that is already in trouble |
| **Go through a third holder instead, only for a silent peer, and only until three voters are trusted** | |

A detour changes nothing that Raft can see. A link can fail in one direction, and then only its far end notices, so a server also answers by detour a
peer that has just used one. With detours always allowed, the cut-off follower of a healthy shard is fed every entry through a third server;
`a_log_that_can_do_without_a_broken_link_...` fails on that.

A holder can now speak in another holder's name, about their common log alone. A stolen one could already claim to lead it.

On real processes the broken link matters only if the leader's last entry had reached nobody else. With that made likely, `40f9010` stayed without acks in 3 runs of 6, and this change in none of 6.
The tests are in `testing/simulation/tests/cold_starts.rs`.
