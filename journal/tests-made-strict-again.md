# Tests made strict again

A review of 470dfff1 to b816d14c listed 32 tests that had become weaker, eleven of them after a failure. The numbers are the review's.

| | Test | Outcome |
|---|---|---|
| 1 | `restore_from_disks.py fed` | Strict |
| 2 | Storms of restores | In part. Bug 793 has a scripted case. Seeds 21, 22, 26 and 33 are in no test, and each takes 2 to 9 minutes of a core. All four passed at 18ac8720, but any change reshuffles them |
| 3 | `lost_fresh` | Strict. The eased form stays as `lost_fresh_settled` |
| 4 | The storms' limit on a flood | In part. The first limit is an expected failure of bug 731, on floods alone. The storms keep the looser one |
| 5 | `congestion.rs` | The first test is an expected failure of bug 107, on 12 seeds. The ordinary test beside it is looser |
| 6 | Storms that once failed | The six seeds are a test |
| 7 | Followers that are full of flushes | The first limit is an expected failure of bug 1560 |
| 8 | The audit's times to retry | In part. Every refusal must name a wait again, and the first rule passes in simulation. The audit's judge still lets a wait grow to 40 s |
| 9 | `offer_to` | Strict |
| 10 | The spot check of P29 | Strict |
| 11 | `autosplit` | The first workload is the audit's `known_issue_1561`, which CI does not run. A simulated form of it is an expected failure |
| 12 | The 90 cases of restores in place | In part. Today's release has no such restore, so they test groups that 0.1.0 restored. Of about 60 that were tried on today's, most could not be set up. `restore_beside_a_lost_history.py` covers their themes, but not regions, or faults of S3 while objects are mended |
| 13 | `erase --now` in those cases | In part. `van_of_a_lost_history_cannot_be_erased.py finalised` judges today's last step. The others still leave that step to 0.1.0's command, since today's needs a finalised upgrade |
| 14 | The recorder's lost spans | Both ends are bounded, with doctored records, which found [bug 1720](bug-1720-the-founding-counts-as-a-lost-span.md). The founding's span is still excused. A span's start is judged only in queries after a restore from disks |
| 15 | The recorder's restores | In part. Faults at the start, and servers booted on copies, are back. Its judge knows only two histories, so second restores are left to the storms and to the case in row 12 |
| 16 | Deleted tests of `restore` | Replaced. The judge of random sources checks the advice to wipe. The root key can no longer open a group whose store has gone, and `blackout_without_the_store.py gone` tests today's way on |
| 17, 18 | Expected failures of bugs 107, 590 and 731 | Strict |
| 19 | Bug 792's storm | Replaced by a scripted test |
| 20 | `old_group_wakes_after_its_restore.py` | Strict |
| 21 | `restored_group_is_bootstrapped_twice.py` | It still waits, but bug 885's case asks before any backup |
| 22 | A range of nonces granted twice | In part. The audit and the recorder catch any range that two servers use, and the recorder any that a server goes on with after it was killed. The drill goes by counts alone, since its record does not name a datagram's server |
| 23 | Backlogs that give no age | Strict. Every surge also runs with no ages |
| 24 | `every_surge_keeps_to_its_bounds` | The first bounds are an expected failure of bug 1282. The ordinary test beside it excuses only the two routes that first showed that bug |
| 25 | Finalising that overtakes a rollback | A scripted test has no reinstall, and found bug 1201 |
| 26 | Heirs lost amid moves | Strict |
| 27 | `parts_given_up` | Strict |
| 28 | Audits in storms of restores | In part. They check what each earlier restore kept. The reboot stays, since snapshots of a running group are sure to be noticed only once it has had a blackout. So does the second deletion, since a request may reach the store after its server has stopped |
| 29 | Vehicles that wait through a restore | Replaced by `vehicles_wait_through_a_restore.py` |
| 30 | Recoveries under the default placement | In part. The simulated test and six real cases also run under `wide`. Most of the others choose servers by number |
| 31 | Delivery from damaged flash | Strict. Every test runs twice, the second time with packing and ages |
| 32 | Unit tests of overload | Replaced, in `triage.rs` and `query_gate.rs` |

## The recorder's new rules

A tester's own recorder checked things that the project's did not. Those that were taken over are in [`rules/`](../testing/audit/under_faults/rules), each with its doctored records.
CI runs on a busy machine, so two that went by the clock were changed:

| The tester's rule | Ours |
|---|---|
| `made_ms` is at most 3.5 s late, plus the radio's delay and any pause. It failed 103 times in 105,091, and that was never settled | A report's age is within 2 s of its wait until the packet that saved it was sealed. No delay comes into that |
| Vehicles get acks from 8 s before `healthy` or `degraded` until 2 s after | The word follows from the claims, and `acks` does not hold if three of a shard's voters have been dead for 6 s. This is weaker |

Still only the tester's:

- Clients that ours lacks: C vehicles, `send`, urgent reports and `newest`, gateways, the bridge, workshops, shares of the feed, `export --made`, and alarms that are false or cleared.
- Trials with deadlines: that two servers, a site or a zone may fail, `safe-to`, acks while the store is away, and `degraded` in an overload.
- Faults that ours lacks: lost or garbled objects, a thawed old group, and more than two histories.
- Others: three copies on the disks themselves, the wait that a refusal names, a backup for every shard, results in purged files, voters in their region, `unavailable` only amid a fault, a feed's first date, and that `status` lists no loss and advises no unsafe recovery.
