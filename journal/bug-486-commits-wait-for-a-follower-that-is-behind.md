# Bug 486: commits wait long for a follower that is behind

Status: open. Found by [an independent check](audit-after-flow-control.md). It costs time only.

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
