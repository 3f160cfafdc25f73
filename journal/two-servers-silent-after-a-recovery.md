# Two servers that were silent after a recovery

In [the check of 0.4.0](the-check-of-0.4.0.md), two of five servers once stopped answering after a `recover`, and their logs were lost. The cause is still not known.

| Where we looked | What we found |
|---|---|
| The order's path through a server: gossip, the control leader's draft, replicas and tails | No assertion that an honest recovery could be seen to break. This was by reading |
| 451 simulated groups, each recovered four times with an archive, paused servers, slow loops and slow disks | No panic, and every group became whole. Storms never run `recover`, so this was a script, which was not kept |
| The kernel's count of processes that it killed for memory | None |
| Threads | One way to get the same symptom |

**A server aborts if it cannot start a thread,** and each job for the archive starts one. `recover` pauses the archive. The spot check then runs `archive set`, which has every server probe the store at once.
On real servers of 244e1462, we ran `recover`, and then forbade two of five to start threads. Both ran on for 5 s while the archive was paused. At `archive set` both aborted with `the system has no room for another thread`, and the other three went on. That happened in both of two runs.

The machine of that check had 32,768 process ids for all its threads, and a server has about 85 threads. We later counted 9,084 at a load average of 150, and the check ran at up to 285. Nobody counted them then, so it is only possible that they ran out.

This is left as [a limit](../docs/limits.md#overloads). An abort loses nothing, and the systemd unit starts the server again, which the spot check does not.
To refuse the archive's job instead would be easy, but reclaiming the log and reading parts side by side start threads too.
