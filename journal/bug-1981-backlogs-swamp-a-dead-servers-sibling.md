# Bug 1981: backlogs could swamp a dead server's sibling

Status: fixed. Known from reading [bug 715](bug-715-one-starved-server-holds-up-others.md), and then shown on real servers. It cost time only.

With one of ten servers dead, a third of 40,000 vehicles brought backlogs. The others' worst second had a p99 of 532 ms, against 360 ms with none dead, in one run each.
In simulation, with the set-up of `stolen_time.rs` and server 5 killed 10 s before the backlogs, the long waits were all at the sibling, which had its site's vehicles.

**The cause.** While the loop is behind, verdicts pause the backlogs' gate, but for at most 100 ms. A trace showed the sibling's input waiting 100 to 220 ms for over three seconds, with ticks up to 300 ms apart.
So a turn could outlast the pause. Packets that it read then found the gate open, and what they cost made the next turn as long.

**The fix.** A backlog's packet that is read while the loop is behind renews the pause (`server/src/receiver/triage.rs`). The gate's floor still passes.

| Tried, on seeds 1 to 16 | Fresh reports' worst second | Seeds over 500 ms | Backlogs clear in, on average |
|---|---|---|---|
| Before | 290 to 536 ms | 2 | 10.2 s |
| Newcomers are put off at a wait of 40 ms, and not 150 | 279 to 519 ms | 1 | 10.4 s |
| Vehicles that are being served are put off too | 284 to 421 ms | 0 | 10.9 s |
| **Packets renew the pause** | **250 to 337 ms** | **0** | **10.4 s** |
| All three | 216 to 283 ms | 0 | 12.3 s |

On seeds 17 to 32, which had no part in the choice, the worst second was 258 to 375 ms, against 270 to 456. Backlogs cleared in 10.5 s, against 10.2. We did not repeat the run on real servers.

`backlogs_do_not_swamp_a_dead_servers_sibling`, in `simulation/tests/stolen_time.rs`, shows it.
