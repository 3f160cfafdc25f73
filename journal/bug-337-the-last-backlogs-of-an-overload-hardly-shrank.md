# Bug 337: the last backlogs of an overload hardly shrank

Status: fixed in most runs. The rest belongs to [bug 107](bug-107-three-overloads-outlast-their-causes.md). Found by CI.

`so_does_four_times_the_capacity`, in `simulation/tests/overload.rs`, began to fail: the last long wait began at 67 s, against a limit of 64. No recent change was the cause.
At 500fd10b the same scenario failed on 9 seeds of 24, and other fixes had only shifted the test's seed to an unlucky run.

In such a run, a few vehicles held hundreds of reports for half a minute, while the busiest server was about 80% busy and the others about half. Backlogs earn credit from the packets that a server reads,
and once most have cleared, those are few. Each burst of full packets made one turn late, which cut their share again. One vehicle that we traced cleared only about 25 reports a second.

Once a server has been refusing backlogs for 20 s, their share is now at least four reports for each packet, where the least is otherwise one. That does not hold while input waits 70 ms or more, or the loop is short of a core.

| | Before | After |
|---|---|---|
| Seeds on which that scenario fails | 9 of 24 | 6 of 48 |
| A surge three times the usual test's, on four seeds: cleared in | 53 to 81 s | 46 to 48 s |
| Other vehicles' p99 after its first 22 s, in the median second | 0.3 to 0.5 s | 0.5 to 0.8 s |
| The same, in the worst second | 0.4 to 0.8 s | 0.8 to 1.1 s |

The last two rows are the cost. An overload that ends within 20 s is treated as before. All of this was measured only in the simulation.

These helped less: a target of 35 or 50 ms for overdue backlogs, cutting their share only for a queue that stands, shorter times to retry, ending a vehicle's twins when it is refused, and not refusing at the leader what a receiver has admitted.
Least shares of 8 and 16 were hardly better than 4. With 100 ms in place of 70, 5 seeds failed and others waited up to 2.3 s. With 50 ms, 8 failed and they waited up to 1 s.

`overdue_backlogs_get_a_larger_share_unless_fresh_reports_are_late_too`, in `server/src/overload/shedder.rs`, shows the rule.
