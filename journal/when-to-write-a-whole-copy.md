# When to write a whole copy

**Problem.** A replica keeps a flush's log and memtable until the flush is marked durable, or until it has written all three parts itself. At `122c0fe` four
triggers chose the second way: 10 s had passed; two more flushes were waiting; the server was short of memory; or the manifest was degraded or had no
target. Only two of them waited for an idle disk, though [relief that adds work](admission.md) had already caused one collapse.

The leader cannot decide alone, by marking the manifest degraded. A follower that is short of memory refuses entries, and so would never hear.

| Rule, always only on an idle disk | `simulation/tests/history.rs`, and `disks_that_have_fallen_behind_catch_up` | |
|---|---|---|
| Wait 2 s | Pass | One slow holder would make the other four write every flush whole |
| **Wait 10 s, 5 s or not at all, with none, one or two flushes behind** | Pass | Chosen, as the nearest to what had been measured |
| Wait 10 s, and a tenth as long for each flush behind | Pass | Gives up on a slow holder after 1 s |
| Either of the last two, and ignore that the manifest is degraded | Pass | Simplest. But in a failure each flush is encoded twice, and a holder of parity writes four pieces for three |

We expected the tests to tell these apart, and they did not. So the last column is reasoning and not measurement, and none was run on real processes.

The same 80 storms passed under the four triggers and under the chosen rule, with slowest recoveries of 5.75 s and 6 s.

**What it costs.** A server that is short of memory, while none of its shards has more than two flushes waiting, now waits up to 5 s for relief where it had it at once.
That takes seven replicas, or flushes of more than the usual size.

A replica that is about to install a peer's checkpoint still writes whole copies first. That is for safety and not for relief, since its log is about to go.
