# Bug 1620: a deposed leader of the control group confirmed a change

Status: fixed. Found by a tester of the core.

The leader was cut off, and its successor committed a retention of 20 s. The operator took that back at once, and the call reached the old leader. Its directory still said "for ever", so it answered that the change was in force. Acknowledged reports then expired. `drain --cancel` failed in the same way.

The leader went by its lease, which can outlast an election. A change that needs no entry was the one answer that rested on nothing else. Shards already prove that they lead before each answer.

The control group's leader now holds each answer to a caller until a quorum has answered a later heartbeat (`control/withheld.rs`). That covers refusals, and its word that no site has been added. The cost is one round trip for each such call.

The test is `a_control_leader_that_is_cut_off_confirms_no_change_though_its_directory_shows_it`.
