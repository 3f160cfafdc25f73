# Bug 3680: leads piled on the last servers to fill

Status: fixed. It cost time only. We found it in the servers' counters from [a third of the full size](a-third-of-the-full-size.md#after-the-changes-that-this-led-to).

At 105 s the load stepped from 375,000 reports a second to 692,000. Within eight seconds, six of the ten servers had stopped proposing entries, and only one of those had been named as slow.

| Server 7, of the busiest site, in thousands a second | 106 s | 109 s | 112 s | 115 s | 118 s |
|---|---|---|---|---|---|
| Datagrams | 139 | 166 | 142 | 141 | 138 |
| Saved | 118 | 22 | 7 | 23 | 81 |
| It led its shard | Yes | Until then | No | No | Again |

Meanwhile server 1, which had been among the idlest, took up to 1.9 s to commit. No log says why a lead moved, so the cause is from reading the rules, and the simulation bears it out.

**The cause.** A swamped server handed its leads to any voter that had room, and a voter lacked room only if its loop *ran* for three quarters of the time.
A loop that shares four cores with its helpers ran for at most about two thirds, and waited for the rest. So every server said that it had room, and the last to fill got the others' shards.
[Bug 3035](bug-3035-a-collapse-outlasted-its-cause.md#what-is-left) had noted the same.

**The fix.** A server gives up its own shard's lead only if its loop runs for three quarters of the time. That is the measure by which it would refuse another's. When the cores are the limit, leading is too little of their work to be worth a move.
Leads that it holds for others still go, and a starved server still gives up all.

| Option, by argument | Why not |
|---|---|
| A server that is short of CPU says that it has no room | It could then not take its own shard back. And at the step, the two that were chosen waited for a core for only a tenth of the time |
| A swamped server hands a borrowed lead home | It mends a pile after seconds, where the fix makes none |

`servers_that_run_out_of_cores_do_not_pile_their_leads_on_the_last_to_do_so` shows it. Before the fix, one server of five led three logs after 2 s.
That step also offered the busiest site more than it could save, so the fix does not make it pass.
