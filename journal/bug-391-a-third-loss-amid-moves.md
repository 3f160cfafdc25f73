# Bug 391: a third loss amid moves holds up an unsafe recovery

Status: fixed. Found by the simulation, once the planner began to move replicas sooner after an `add`.

Two servers are added, and replicas begin to move. Three servers are then lost and named to an unsafe recovery, and 4 s later a fourth, which is the control group's heir, loses its disk.
Two shards then had no leader, and the recovery did not end. The command's check did not name the empty disk as one that stops them.

**Cause.** A log that is amid a move needs a quorum of its outgoing voters too. In the case that we traced, two of those were lost and the third was the empty disk. The check
counted only the incoming voters, of whom four were sound. It now counts each set, so `unsafe-recover` says to name that server as lost too, and the recovery then ends.

The same case showed a second fault. Among replicas that knew of no leader, the first to answer spoke for the log in `status`, even if it had missed a move. So one server
of eight named former voters, and missed the empty disk. The one that has applied most now speaks.

We had first had `the_control_groups_heir_may_restart_lose_its_disk_or_be_lost_itself` wait for the moves to end. That only hid the bug, since a recovery begins moves of its own.
Its former case is `a_third_loss_amid_moves_does_not_hold_up_an_unsafe_recovery`, in `simulation/tests/given_up.rs`. Neither fault has been tried on real processes.
