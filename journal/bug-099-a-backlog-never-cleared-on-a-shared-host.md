# Bug 99: a backlog never cleared on a shared host

Status: fixed. Found by the review of 7bb62ac.

On a host that other work kept busy, an outage of 8 s left a queue that grew for good, while the servers' loops were mostly idle.

Waiting for a core for a third of the time was enough to cut backlogs' share to its least. To refuse them freed no core, since others were using those, so the share never rose.
Vehicles that report often then fell further behind, and stayed backlogs. The simulation always said that a loop had waited for nothing.

The wait now counts only while the loop never rests, and itself runs for over a quarter of the time. Refusing backlogs lowers both, so the cut limits itself. A late loop cuts the share as before.
The cost is that a surge on a machine that is short of cores may be held back less. We did not run `surge.toml` again. The reproduction with real processes [has since held](audit.md#the-repeat-after-the-later-fixes). The simulation now reports the wait of `Fault::SlowCpu`.

`a_backlog_clears_on_a_host_whose_cores_others_are_using`, in `simulation/tests/stalls.rs`, shows it, as does `backlogs_do_not_give_way_to_a_hosts_other_work`.
