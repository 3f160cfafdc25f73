# Bug 486: commits wait long for a follower that is behind

Status: fixed as far as credit was the cause. What is left is the time that the links take. Found by [an independent check](audit-after-flow-control.md). It costs time only.

Two of five servers miss a backlog, and return on links of 20 Mbit/s that lose 2% of packets. Four seconds later a third stops, so no commit can come until one of the two has caught up.
With 300 ms more for each of their syncs, there was no ack for 12 s. [The workload](bug-486-commits-wait-for-a-follower-that-is-behind.toml) is beside this entry.

Our guess was that credit held them back, although commits were waiting for them. [A patch](bug-486-commits-wait-for-a-follower-that-is-behind.patch) gives such a voter at least 1 MiB of credit. It was worse in all three drills,
so it was dropped. How much of the wait is the links' own limit is not known. Each figure is the worst second's p99 in one run, on a busy machine.

| Drill | 0.1.0 | With credit | With the patch |
|---|---|---|---|
| As above | 43 s, from the backlog itself | 21 s | 26 s |
| With quick disks | 43 s, likewise | 10 s | 15 s |
| Three of seven sites return from a power cut, a fourth stops, and two more reboot | Not run | 27 s and 29 s, in two runs | 35 s |

None of these drills asked `safe-to stop` first.

## The cause

A follower's credit came back with its acks, so each round took as long as its syncs, and credit grew from 32 KiB by a quarter in each. More credit did harm because heartbeats then waited behind it.

Heartbeats now time the link by themselves. The nearest followers that would make a quorum go by that credit alone, with a target of 150 ms. The others go by the lesser of both, with 40 ms.
Our first version made the link's credit afresh each time that a follower was awaited. It then measured its base through its own queue, and made that longer.

| | Before | After |
|---|---|---|
| Simulated, with no loss: the worst second's p99 | 4.8 s | 3.1 s |
| The workload: how long acks stopped | 12 s | 7 to 11 s, in five runs of versions on the way |

In the one of those runs whose links we read, the busiest leader's was full for the whole stop. It had about 28 MB to send, to both followers. The follower that is not needed has since been made to give way.
`a_follower_that_commits_wait_for_catches_up_at_its_links_pace_and_not_its_disks`, in `simulation/tests/flow.rs`, holds this.
