# Bug 4: a replaced server woke, and voted beside its replacement

Status: fixed. Found by the review of 7bb62ac.

A machine froze, and its server was started elsewhere. Later the first process woke on the other side of a partition. Both sides acknowledged reports, and a query gave 1 of 21.

A leader or a candidate believed any process that said it was recovered, though its own log had a later mark for that server.

A message now says which mark its sender's recovery rests on. The process counts as blank if the judge's log has a later mark for another incarnation, committed or not. That is enough because
the later mark was committed by three of the other four voters, one of whom is in every quorum that the old process could complete. A leader marks the old process again when it hears it,
but that counts only once the process has applied the new mark, and by then the same rule shuts its replacement out. Believing the newest mark at once loses entries, as the model shows.

A mark now takes a vote away, so a late message from a dead process must not cause one. A leader therefore marks a new incarnation only once that holds the server's last mark.
This can put off the recovery of a replica that was behind by a tick and a commit. Replication messages are version 6, and have one more varint.

The model's scenarios "a replaced process wakes" and "more replaced processes wake" lose nothing with the rule, and lose entries without it. The code is held to it by
`replication/tests/interleavings/replaced.rs`, by `nor_do_they_when_replaced_processes_wake` in the replication simulation, and by `testing/reproductions/saved/replaced_server_wakes_up.py`.
Two processes that are both heard take the vote from each other, which costs no more than if their server were down. A replaced machine that reboots is bug 136.
One storm in three ends with a spell of replaced machines that wake or reboot (`simulation/src/storm/replaced.rs`).
