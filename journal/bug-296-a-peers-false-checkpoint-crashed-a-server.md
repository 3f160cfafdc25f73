# Bug 296: a peer's false checkpoint crashed a server

Status: fixed. Found by fuzzing the copy protocol.

That protocol had been fuzzed only as far as its parser. `simulation/tests/lies` now also changes the fields of its real messages, under true checksums, in a group whose disks are being emptied and damaged.
It fails unless every kind of request and of answer has been forged. CI runs 8 seeds. Of the first 120, seed 95 found this bug, and seed 77 a part of [bug 297](bug-297-a-peers-false-piece-was-believed.md).

A fetched checkpoint had to be readable, but its parts did not have to agree. One had more erasures due than it listed. A checkpoint is saved before it is used, so a restart would meet it again.
The earlier test of false checkpoints had a state with no erasure, compaction or archive. With those, and six numbers for each byte, 31 checkpoints crashed a follower, in nine places.

A fetched state must now be well formed: its segments follow on from each other, its timeline ends where they do, its compaction has inputs, its erasures' stages are within their list,
and its counts and times are below 2^62. A server that is out of service with a full disk holds a checkpoint to the same rule. And an entry of term 0 is no longer taken for one that the log holds.
No format changes.

`no_false_number_in_a_shards_history_crashes_a_follower` fails without the fix.

After the fixes, seeds 70 to 229 crashed no server. Seed 172 ended at the simulation's own check that a piece holds the right reports.
No piece was false. One byte of a session's running hash had been forged in a checkpoint, and that session's reports from 71 on were later saved as 78 on. With that one message left true, the seed passed.
That is what a vehicle does when a leader's hash does not match its own: it takes the difference for a clone's reports, and numbers those that it holds afresh.
Nothing vouches for a checkpoint but its sender, so this is the false checkpoint that [the threat model](../docs/threat-model.md#what-we-do-not-defend-against) allows. Where copies are forged, the check now allows a session's own earlier report, and still no other bytes.

The directory in an answer about disks is still not checked. It is never saved, and none of those that were forged crashed a server.
