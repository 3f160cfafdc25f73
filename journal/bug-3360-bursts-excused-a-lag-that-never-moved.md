# Bug 3360: bursts excused a lag that never moved

Status: fixed. Found by `a_server_that_keeps_falling_slow_stays_out_for_longer_each_time`, which failed on 6 seeds of 15. It lost nothing.

A server's link turned 300 ms late for 2 s, and it stayed in the routes. We guessed that its own pages were the excuse, but its output was flat.
The bursts were those of another server of its site. They stood for queues of 0.3 and 1.2 s, and came 0.9 s apart. Each round trip that [they explained](bursts-are-not-slowness.md) gave the lag another second to shrink, so a burst every 2 s could excuse it for ever.

| Option | Why not, or why |
|---|---|
| Count no pages as bulk | It did not help, since none were |
| End a burst's excuse at its receipt | Not built. The second of grace would still begin again with each burst |
| Excuse no lag that stands still | Not built. A steady overload also has a steady queue |
| **Excuse no lag that stands still for 1 s while the claimed queue halves or doubles** | The test passes on 24 seeds of 24 |

To stand still is to stay within 37 ms, and only a lag of over 150 ms counts. Congestion and busy spells excuse it as before (`Plateau`, in `slow/link.rs`).
So bursts can still delay a verdict by 1 s, or for longer on a link whose lag varies by itself.
