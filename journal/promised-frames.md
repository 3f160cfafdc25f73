# Quick failover: a busy leader says when its next frame will come

## The problem

Vehicles that lost only their leader waited about 530 ms. A trace put 328 ms of that in detection: three missed heartbeats. The successor was the voter with the lowest id, however far away,
and one whose disk had stalled could win the pre-vote and then not save its term.

## What safety rests on

Loyalty, the refusal of a pre-vote while a leader is heard, looks like the other half of a lease. Here it is not. `LEASE` is 1 s and loyalty was 300 ms, so two leaders could already overlap.
Reads ask a quorum, and verdicts rest on committed entries. The lease runs from when a round of heartbeats was *sent*, and a quorum's answer shows that no later leader had been elected by then.
So a deposed leader stops within 1 s of its successor's election however soon that came, and the waits of two leases after taking office still cover it. The model lets any voter stand and
vote at any time. So neither it nor the lease changed, and heartbeats still go at every tick.

## Options for detection

| Option | Result |
|---|---|
| A shorter tick | Not built. It retunes 28 constants, and an idle server pays for it |
| Followers infer three usual gaps | An earlier spike: 261 ms, but up to 14 needless elections whenever load stopped |
| Tapered Raft heartbeats | Not built. Each is answered, is sent for each log, and the follower must still guess the taper |
| **The leader promises its next frame** | Built. Any frame keeps the promise, so steady load needs no more frames. Stopping takes about four empty ones for each follower |
| Followers pool their suspicions, and skip the pre-vote | Not built. It would save about 10 ms (computed), and give up the pre-vote's checks |

The margin is 30 ms plus three times the worst recent lateness, of that peer or of the follower's own loop. That halves every 3 s, and begins at 80 ms for a peer that has not been promising.
A long memory of every late frame would end quick detection on any link that loses a packet now and then, though one follower's alarm is harmless. So only a stall that cost an election
is kept for an hour. The price is that a host's *first* sudden stall of over about 60 ms costs an election, where it took 300 ms before. Until it ends, it cannot be told from a death.

## Simulated results

From `testing/simulation/tests/quick_failover.rs`: five sites 8 ms apart, 120 reports/s for each server, the range of six seeds. Times run from the fault until two followers hold an entry of the new leader.
The first two columns have batches of 33 to 67 ms, and the last has [batches of 11 ms](batches-follow-free-cpu.md).

| Fault, ms | Before | Promises, and voters in order | All, with short batches |
|---|---|---|---|
| The leader is paused | 400 to 490 | 143 to 173 | 130 to 162 |
| It loses power beside a successor's stalled disk | 423 to 503, and once over 1,000 | 166 to 224 | 154 to 212 |
| It and its successor lose power | 400 to 515 | 159 to 224 | 171 to 193 |
| It waits 200 ms for a core after each turn | 487 to 522 | 143 to 173 | 134 to 162 |
| It speaks but cannot hear | Over 1,000 | Over 1,000 | 520 to 658 |

- **Telling receivers before the first commit,** and holding their batches, took the longest wait from 289–355 ms to 280–311.
- **The check on commits** gained only the last row. We expected it to catch a starved leader, but the first long gap does that. At first it had one try, at one tick, and in 2 runs of 60 that elected nobody. It now lasts for two ticks.
- **The successor's index** is not measured, since the simulation charges no time for building one.
- **No election** came of load that starts and stops, stalls towards two followers, pauses of every server, or hosts that steal up to 80 ms a turn. That is minutes of simulated time, and not the hour that the aim names.
  [Lossy links](bug-3200-lossy-links-hold-elections.md) held many, as they had before, until that bug was fixed.

Two existing tests showed faults in the first version. Machines that stall for 100 to 500 ms each second saw 8, 4 and 10 elections in three minutes, against 5, 0 and 0. So a replica that has seen
a near miss of its heartbeats now heeds neither new check. And a swamped leader was deposed, and so never learnt to decline the lead. So a loop that is behind makes no promises.

## Real processes

`workloads/failover.toml`, cut to 10 servers and 4,000 reports/s. It is one run of each, of dev builds on tmpfs, on 32 cores with a load average of 70. The new build also has the shorter batches,
which alone took the calm p99 from 164 to 92 ms. Figures are the worst second's p99 of vehicles that lost only their leader, or of all where marked.

| Fault, ms | Before | After |
|---|---|---|
| Killed | 256 | 188 |
| Paused | 545 | 250 |
| Cut off | 569 | 281 |
| Cut off, while another site's disk stalls | 557 | 285 |
| Starved | 485 | 222 |
| One site dark (all) | 557 | 426 |
| Two sites dark (all) | 807 | 819 |
| Elections and handovers in the run | 24 | 22 |

The aim of 220 ms for a silent leader is missed by 30 to 60. The calm wait is 92, three round trips are about 50, and the rest is the promise and a margin that this machine's lateness widens.
With two sites dark, the figure is that of vehicles that lost their receiver, 856 against 872, and so is set by routes and their back-off.

## An independent check

A model that wrote none of this read it for safety, and found no fault.

- **A deposed leader's reads** wait for a round of heartbeats, and the control group's replies do too. Only verdicts use the lease, which ends 1 s after that round was sent, whoever was loyal.
  Handovers and closed connections already gave a successor at once.
- **The successor's index** takes each committed entry as it is applied, and lets go at each flush, by the leader's own code. A snapshot replaces the whole shard, index and all.
- **Storms say little about promises,** since they have at most 12 vehicles. So `a_leader_that_is_replaced_within_its_lease_...` reads, revokes and rekeys beside a busy leader that has just been replaced.
  It passes on 10 shifts of 10. With a planted bug that confirms reads without a round, it fails: "a query saw 32 reports after 33 were acknowledged".

Two of the new tests had been loosened when other seeds failed.

| Test | Was the old one wrong? | Now |
|---|---|---|
| The deaf leader's bound went from 600 to 800 ms | Yes. The design takes a tick to begin the wait, four to end it, perhaps one more to agree, and an election. Of 60 seeds, 5 took over 600 ms, and the longest 697 | Kept. It is weaker, but without the check on commits the time is over 1 s, so it still fails then. No guide gives a figure |
| The nearest voter must win on 5 seeds of 6, where it was all | Yes. Each voter has its own margin, so the next may stand first | It had let anyone win the sixth. That must now be the next nearest, and the test looks at the lost log itself. It passes on 12 shifts of 12 |

With the short batches, the links' budgets and the vehicles' copies merged, one of the 637 simulated tests failed, for [bug 3360](bug-3360-bursts-excused-a-lag-that-never-moved.md). With that fixed, all passed.
So did the 440 storms that CI runs, and 92 new ones, from seed 3,340,000. We had aimed at 300 new ones, and ran out of time.
About 190 of CI's storms and a dozen modules ran before two small fixes, to wasted reports and to the sweep of strays. Of those, the tests of restores, recoveries, overloads and backlogs were run again.

## One table of peers

This began it, with when each peer was heard, whether its connection closed, and how late it runs. [Health and slowness joined it later](shorter-elections.md#one-table-of-peers).
