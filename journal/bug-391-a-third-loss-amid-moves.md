# Bug 391: a third loss amid moves holds up an unsafe recovery

Status: open. Found by the simulation, once the planner began to move replicas sooner after an `add`.

Two servers are added, and replicas begin to move. Three servers are then lost and named to an unsafe recovery, and 4 s later a fourth, which is the control group's heir, loses its disk.
Two shards then have no leader, and the recovery does not end. The test's copy of the command's check does not name the empty disk as one that stops them. The cause has not been traced, and it has not been tried on real processes.

`the_control_groups_heir_may_restart_lose_its_disk_or_be_lost_itself` now lets the moves end first. Its former case is kept, unchanged, as
`known_issue_391_a_third_loss_amid_moves_does_not_hold_up_an_unsafe_recovery`, in `simulation/tests/given_up.rs`.
