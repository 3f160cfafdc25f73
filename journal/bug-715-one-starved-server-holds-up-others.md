# Bug 715: one starved server held up backlogs, and kept its vehicles

Status: fixed. The figures below are from simulation, and from processes that signals stop and resume. It has [since run](the-target-on-separate-machines.md#targettoml-once-starved-servers-leave) on hosts that took up to three cores of eight.
Found by [running the target](the-target-on-separate-machines.md#targettoml-on-worse-machines) with one server whose host took five of its eight cores. No report was lost. The tests are in `simulation/tests/stolen_time.rs`.

That server, 8.1, was in the routes for over half of the run, though it took 100 to 900 ms to acknowledge. The backlogs of its five shards took over six minutes, where the rest took about one.

## Why it stayed

**We guessed that stolen time counted as its own CPU, and that was wrong.** Its loop was charged 27 to 56% of a core while it was in the routes, and 75% passes for busy. Its counters show two other causes.

- **Its load passed for unusual.** A late server is excused while it gets twice its usual datagrams. Three minutes of handshakes had made that mean 13,000 a second, and it then got 33,000 to 58,000, retries included. A morning's rush would do the same.
- **Most of its waits were too short to be evidence,** which begins at 75 ms. So each time it was out, it soon seemed well.

These are medians over spans of 4 s, of all that run's servers while they were in the routes with little or no backlog.

| Cores stolen, of eight | Spans | The loop's CPU | Turns a second | A sync, ms | An ack, ms |
|---|---|---|---|---|---|
| Under 0.5 | 996 | 48% | 464 | 2 | 38 |
| 2 to 2.5 | 130 | 51% | 354 | 6 | 50 |
| 3 to 3.5 | 41 | 50% | 232 | 11 | 59 |
| 3.5 to 4 | 21 | 47% | 160 | 20 | 92 |
| 4.5 to 5 | 18 | 33% | 99 | 46 | 156 |
| 5 to 5.5 | 12 | 33% | 72 | 67 | 281 |

So even the worst turns waited under 10 ms on average. A report meets many such waits.

## The rule for routes and leads

| Option | Why not, or why |
|---|---|
| Take shorter lags as evidence | Bulk causes 40 to 60 ms by design, and a neighbour cannot tell the two apart |
| Only mend the excuse | The server would still come back whenever it had been out for a while |
| Read stolen time from `/proc/stat` | It is the whole machine's, and misses quotas, other processes and swapping |
| **The loop counts the time in which it neither ran nor chose to sleep, and compares that with its neighbours'** | Chosen, and the only one built |

Ten ticks are bad if the loop waited for over a tenth of the time plus a third of what it used, and its round trips lagged by 8 ms more than twice its neighbours'. It must also have waited twice as much as their median.
An unusual load is an excuse only if it is twice theirs as well. After three bad windows the server leaves the routes and hands over its leads. To stay out takes only half of those waits and that lag, since its work has gone.

- **We began with 15 ms of lag.** A process that was stopped for four fifths of the time lagged by about 16 ms, raised the fleet's p99 from 105 to about 190 ms, and took 19 s to leave.
- **We first put these figures in every latency probe.** Those three or four bytes failed `servers_come_back_to_narrow_links_that_are_wide_enough`, which [has little margin](bursts-are-not-slowness.md#the-control-groups-leader).
  They now go only from and to a server that has waited or is out, so a sound group sends none. That weakness is not mended by this.

## The rule for bulk

A leader reported the lag of its slowest follower. It now leaves out one follower that is out of the routes for its CPU or its disk. If commits need that one after all, their own time shows its lag.

| Option, judged on paper | Why not |
|---|---|
| Pace by the quorum alone | Two followers would fall behind in every backlog, and a narrow link to either would fill |
| Leave out every slow follower | With two behind, the loss of one more voter would stop commits until one had caught up. So **a shard with two starved voters is still paced by the better of them** |
| Leave out one whose link is slow | Its site's other servers may share that link |
| Send the one that is left out only what credit allows | Its lag is always over the target, so it would fall behind even in calm |

The bounds are those for a server that is down: 16 MiB in flight, 96 MiB of old entries, and then a checkpoint. While it is far behind, the others write whole copies of their flushes.

## What each gains

In simulation, on ten servers, one run each. The starved one waits up to 250 ms after each turn.

| | Backlogs clear in |
|---|---|
| No server is starved | 8.3 s |
| One is, with neither rule | 151 s |
| With only the rule for routes | 151 s |
| With both | 10 s, and 1.24 times the bytes until the group is whole |

With waits of up to 70 ms it leaves after 3.75 s, and stays out. Without the rule it had not left after 8 s.
On later code, eight backlogs took 9.3 to 10.5 s with that server starved, and four took 9.5 to 10.8 s with it dead.

**Fresh reports can still wait for over 500 ms for a second.** The test of backlogs failed once with 584 ms, and has passed since other changes to credit came in. In those eight runs the worst was 376 ms.
But one of the four with a dead server reached 541 ms, at the sibling that had all of its site's vehicles. So it does not need a starved server, and we did not trace it. Keeping leads away from that sibling changed nothing. It was [bug 1981](bug-1981-backlogs-swamp-a-dead-servers-sibling.md).

Ten real servers took 30,000 reports a second, in development builds on a machine whose load was 60 to 90. One was stopped and resumed for 80 s. Each row is one run, and each passed every check.

| It runs; it is stopped for | Rules | Out after | A backlog, and its time | Others' worst second then | Peak memory |
|---|---|---|---|---|---|
| 1 ms; up to 60 ms | Neither | 12 s | 4 million, 65 s | 321 ms | 535 MiB |
| The same | Both | 6 s | 4 million, 21 s | 528 ms | 627 MiB |
| 0.5 ms; up to 200 ms | Both | 8 s | 10 million, 34 s | 577 ms | 687 MiB |

The machine's cores ran out in the quicker backlogs. In the last run the follower could not keep up, and fetched 11 checkpoints for its five shards. Another site was killed amid that backlog, which cost two seconds of 1.9 s.
