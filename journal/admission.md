# Admission: making overload cost only the excess

## The problem

At `92a87a2`, 10 of 3,000 storms ended with a vehicle still holding reports 15 s after the last fault. All ten had flushes of 4 KiB and syncs of up to 60 ms.
On real processes, `surge.toml` cost other vehicles 8 s. Reading the code and the traces gave five causes.

1. **Relief added work.** A flush was spilled, which is written whole, as soon as two more were behind it. A voter that lagged by two flushes made all five write
   every flush whole. Both triple the files of a disk that is already behind, so it stayed behind with no fault left: a metastable failure.
2. **Backlogs passed an on-off gate,** which shut at two queued flushes. In one trace a vehicle got one packet through, had the next three refused, and waited 0.7 s, again and again.
3. **Three reports counted as a backlog,** so one refusal demoted a vehicle that was keeping up.
4. **Every refusal asked for 500 ms.** By arithmetic, 600,000 refused vehicles then send a million datagrams a second.
5. **A saturated loop had no answer** but the kernel's silent drop, and gave each peer 256 KiB of a turn against 4,096 new datagrams.

[The architecture](../docs/architecture.md#overload) says what was built.

## Disks that have fallen behind

Our first guess was that the gate was the whole cause. A token bucket alone changed nothing: 24 scripted runs drained in 3.3 to 8.8 s with the gate, and 3.3 to 9.0 s with the bucket.
It also let the disk's queue grow deeper, which set off the spills, and a storm that had drained slowly now never became healthy. That is how we found the first cause.

`disks_that_have_fallen_behind_catch_up` in `simulation/tests/overload.rs` has six seeds. These are their times to drain, with the bucket, and each change taken out in turn.

| | Seconds |
|---|---|
| All three changes | 7, 9.5, 8.5, 15, 13.3, 8 |
| Spilling while flushes are queued | 10, 12.8, 61.3, 23.3, 25.3, 16 |
| Whole copies once a voter is two flushes behind, and not nine | 9, 9.5, 24.8, 11.5, 28.3, 11.3 |
| Expiry forces a flush while two are queued | 7, 10, 8.5, 13.5, 15.8, 8 |
| None of the three | The first seed still held 210 reports after 90 s |

The third change shows no gain here. It stays because it bounds the number of small flushes that expiry can queue.

The gate had been evidence too. Without it, five disks that hung on small flushes were called `healthy` until the shard stopped, which one of 150 storms found.
So a queue of flushes still counts in `status`, though it no longer refuses anything.
