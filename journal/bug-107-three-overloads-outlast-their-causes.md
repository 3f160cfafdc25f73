# Bug 107: three overloads outlast their causes

Status: open.

Hung reads of the archive are fixed, and the other two parts are open. None loses a report or gives a wrong answer.

**Narrow uplinks.** In a simulated group of 60, every uplink had 75% of the mean need for 3 s, and then 125% of the greatest. From 10 s to a minute later, between 3 and 37 servers were unhealthy
at each look, on two seeds. The mean output of a server rose from 16 kB/s to about 25, against a link of 28, so the group's own reaction keeps its links full. Most of the first to leave were `cut off`, and not on trial.

We tried sending no urgent latency probes, sending fewer probes of isolation, and halving the padding after each failed trial. With all three, 27 servers were out after 10 s and 18 after 15 s, against 31 and 16 without.
We did not run them for longer, and kept none. The next step is to count the extra bytes by kind of message. Vehicles' retries, and requests that are sent again or rerouted, are the suspects that are left.
`known_issue_107_servers_come_back_to_narrow_links_that_are_wide_enough`, in `simulation/tests/congestion.rs`, shows it.

**The surge.** Of 32 seeds, 7 made other vehicles wait longer than the test's bounds, and at worst for 2.2 s, and one more did not clear in 30 s. [Tuning has been tried](when-the-cores-run-out.md#the-same-test-failed-again), and we tried no more.
`known_issue_107_every_surge_keeps_to_its_bounds`, in `simulation/tests/overload.rs`, shows it.

**Hung reads of the archive, fixed.** The server that was called did not know which reads were waiting for the archive. They filled its window of 2 MiB for that shard, and the refusals of the archive's queue fed the shard's throttle.

A leader now tells the caller of any read that has been at its disk for 100 ms, and the read leaves the window. That word queues behind the pages on the link, so a crowded link still shuts the window.
A refusal by the archive's queue is a reply of its own, which the throttle ignores. The costs are one small message for each slow read, a new format of frames, and that a flood of reads for the archive is refused at the leader and not before it.

`reads_that_hang_in_the_archive_keep_no_others_out`, in `simulation/tests/queries.rs`, shows both. Without the first, 399 of 500 other reads were answered beside 100 hung ones a second. Without the second, 314 were, beside 1,000 a second.
