# Bug 701: one backlog keeps another out

Status: fixed. Found by a sweep of new storms: seeds 400626, 400916 and 400999, which replay at commit 0ca9cfe3.

On a slow path, one vehicle's backlog was told `Busy` for over 5 s while another's was served. No report was lost.

A receiver's gate for backlogs has two places once its credit is under two packets, and in these storms the credit was 170 to 470 bytes.
It admitted a newcomer only while fewer than two *packets* were queued, and one vehicle that is being served keeps two or three there.
That vehicle yielded only after 256 packets, which at two or three a second is up to two minutes.

## The rule

**However full it is, a gate lets in another vehicle twice a second** (`Gate::admit`). Vehicles take turns, so the newcomer waits behind one packet of each.
If the queue then grows too long, the vehicles that have been served are sent away. A gate that admits more often anyway is as before.
If its loop is far behind, it [first refuses for 1.5 s](bug-107-three-overloads-outlast-their-causes.md#the-surge-fixed).

| Option | Why not |
|---|---|
| Count a newcomer's places in vehicles | Two backlogs would keep a third out in the same way. On a wide path it would admit many times as many vehicles, each with a whole flight |
| End a vehicle's streak by time | It is back after 200 ms, while the other has backed off to 1.6 s, so it would mostly take its own place again |
| **A floor on admissions** | Chosen. Only this one was built |

All figures are simulated, from one run each.

| | Before | With the rule |
|---|---|---|
| `no_backlog_keeps_another_out_of_a_slow_path`: the longest time with no ack, on the worst four of its eight seeds | 17.7; 6.5; 6.3; 2.9 s | 1.5; 1.2; 0.7; 1.1 s |
| 100 backlogs on links of 2,000, 400 and 200 kB/s: cleared in | 3.5; 9.0; 24.5 s | 2.8; 9.5; 23.8 s |
| Datagrams in those runs | 17,831; 22,987; 38,005 | 17,098; 23,419; 36,868 |

The storms' judge has not been changed. It does not forgive a wait when `status` says `Shedding`, which holds a gate to this rule.
With scores of backlogs at one slow gate, a vehicle still waits for its turn, and `status` says so after 3 s.
