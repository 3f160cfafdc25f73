# Bug 4002: retries kept a shared link full

Status: fixed. Found by a tester of the system at its limits.

A hundred trackers shared an uplink of twice their need, which was out for 20 s. If its queue held 5 s or more it never cleared, and the fleet offered up to six times its rate.

A timeout never exceeded 2 s in the first minute, whatever the round trip. So each report was sent several times before its first ack could come, with all else that was held. Beyond 10 s an ack was not believed, and gave no sample either.

Now nothing is sent again sooner than 1.25 times the last round trip, if that was over 2 s. A late ack counts, since to believe its timing risks nothing. The smoothed estimate is no use here: it was built to forget a failover, and takes many samples to reach 15 s.

These are the seconds until no more reports wait than in calm, in `crowds.rs`. Before, only the first row cleared within 180 s.

| The queue; the outage | One path | Four addresses |
|---|---|---|
| 1 s; 20 s | 14 | 21 |
| 3 s; 20 s | 23 | 33 |
| 5 s; 20 s | 33 | 35 |
| 9 s; 20 s | 48 | 54 |
| 15 s; 20 s | **79** | **91** |
| 40 s; 20 s | 104 | 160 |
| 5 s; 60 s | 47 | 79 |
| 15 s; 60 s | 143 | 113 |

The aim was 60 s, which a queue of 15 s misses. No vehicle can know of the queue until its first ack has crossed it, and the acks that follow are late, so each costs a handshake.

| Also tried | Result |
|---|---|
| Believing one slow answer up to 16 s | A queue of 15 s cleared in 62 and 73 s. But a pause then passed for a queue, and a vehicle in a storm held its reports for over 15 s of calm. Two slow answers must now come a second apart |
| Acting from a round trip of 1 s | A few seconds quicker here, but two simulations of overloaded servers missed their bounds. We did not trace why |
| Acting on a delay of 2 to 5 s while the group is refusing | An overload of a link between servers ended later: the p99 of the eleventh second after it averaged 259 ms over eight seeds, against 199. Such a delay is now left to the Busy |
| The whole wait for a hello too | 67 and 78 s, but a link with a round trip of 40 s missed its test's 300 s |
| A packet for each new report while acks come late | 15 s and 60 s did not clear within 180 s |
| Leaving early copies on | With four addresses, a queue of 15 s took 161 s, and one of 40 s did not clear. Copies go by first tries' round trips, and no first try was being answered |
| Letting new reports go after a late ack, before the retry | 85 s where it was then 62, and a slow link gained nothing |
| Counting a round trip of up to 40 s, or restarting the wait at each ack | A link with a round trip of 40 s missed its test's 300 s |

**It costs a slow link time,** since the needless retries used to hide its losses. With 5% lost each way, amid reboots and rekeys, an outbox emptied in a median of 42 s where it had taken 39, at a round trip of 12 s. At 20 s it was 105 against 63, and at 40 s 205 against 197. The slowest of 360 took no longer than before, since a lost packet now waits for one round trip and not for two.

The tests are `vehicles_that_share_a_link_let_its_queue_drain_however_deep_it_is`, `a_server_that_was_paused_is_not_taken_for_a_queue`, and Python's of nearly the first name.
