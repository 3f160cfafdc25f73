# Bug 1961: a flood of small answers filled a link

Status: fixed. To refuse what a link cannot carry is a [stated limit](one-budget-for-a-link.md#limits). Found by a reading of this journal ([H13](known-from-reading.md)), and then shown in simulation. It cost time only.

An answer of up to 4 KiB took no credit. With 200 queries a second for 16 reports each, on links of 1 Mbit/s, fresh reports waited 12 s, and 1,190 of 2,000 queries timed out.

**The fix.** A server sends 32 KiB of small answers a second without credit, and at most 8 KiB at once. The rest take credit as pages do, and are refused if they cannot go in time.
They have a flow of their own to each peer, and go first on the uplink, so no waiting page holds them up. An answer of up to 256 bytes still never waits, since to refuse it would save little.

| Tried | Fresh reports' worst second |
|---|---|
| Before | 12.2 s, on one seed |
| Every answer of over 512 bytes queues among the pages | 0.4 s on that seed, but a lone small query would wait behind large reads |
| A flow of their own, and 32 KiB at once | 1.3 s on the third seed, against a limit of 1 |
| That, and none goes free while others wait | 1.1 s on the fourth |
| **That, and 8 KiB at once** | **0.47 to 0.73 s, on those four seeds and four more** |

**The cost.** Beyond that allowance, each turn's small answers to a peer take a receipt, which is two more messages, and a sudden burst takes a few round trips longer. On a full link some are refused with 503, where they used to time out.
Five real servers on a crowded machine were asked 30,233 such queries in 15 s, three times. Errors were 8,481, 2,052 and 0 with the fix, against 3,701, 1,875 and 1,124 without, which is too noisy to show a cost.

`small_answers_take_only_what_fresh_reports_leave_of_a_link`, in `simulation/tests/flow.rs`, shows it, and that a wide link refuses none.

**What is left.** Small queries are refused though no fresh report is waiting. With no reports at all, on links of 1 Mbit/s, none was refused at 71 queries a second, 434 of 1,000 were at 100, and 1,350 of 2,000 at 200.
Those answers are more than the link can carry, so they could only wait and time out instead. `known_issue_1961_small_queries_are_refused_only_while_fresh_reports_wait` is expected to fail.
