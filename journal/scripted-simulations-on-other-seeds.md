# The scripted simulations on other seeds

A scripted simulation runs on a few fixed seeds, and any change to a server can shift what they draw. One that passed by luck had [refused a release](bug-2290-a-late-link-was-blamed-on-the-cpu.md), so we looked for the others.

## Method

`testing/simulation/reseed` adds a multiple of 11,000 to every seed of a test. We ran it at b28c305f on all 580 tests but the expected failures, with up to 30 shifts or 40 s each, on 6 cores of a busy machine.

| Shifts that a test got | 30 | 10 to 29 | 3 to 9 | 1 or 2 |
|---|---|---|---|---|
| Tests | 210 | 187 | 145 | 38 |

So 370 tests got fewer than 30. Of 10,539 runs, 301 failed, in 43 tests. A 44th had failed on 1 of 180 seeds in an earlier run. None of them showed a loss or a wrong answer.

## Two stalls

| Test | Failed | Outcome |
|---|---|---|
| `given_up::so_it_may_amid_moves` | 1 of 6 | [Bug 3103](bug-3103-a-former-holder-kept-a-lost-heir-from-being-replaced.md), fixed |
| `full_disks::nor_do_any_reboots_...` | 1 of 3 | [Bug 3100](bug-3100-a-full-server-rewrote-its-log.md), fixed |

## Tests that forbade what the product may do

| Test | Failed | Cause | Now |
|---|---|---|---|
| `history::an_unsafe_recovery_gives_up_no_report_...` | 4 of 30 | "Holds other bytes" was, each time, the spoilt hash of a report that was logged but never acknowledged. Its vehicle [sends it again under a new number](../docs/history.md#when-history-is-lost), and the checks know a report by its place | Vehicles pause from before the loss until the recovery. Waiting only for the acks before the loss still failed once, since a leader logs reports until it stands down |
| `failover::a_report_that_was_forwarded_...` | 3 of 30 | Each report was acknowledged in time, with no retry, but some as repeats. We did not trace why those reached a leader twice | It counts acks, and not only those that say "saved now". The world still checks that no report gets two of those |
| `given_up::empty_disks_count_as_lost_...` | 1 of 27 | A slow store had delayed the backup that lists the new report. The read was refused, and answered once the report was salvaged | It waits for that backup |
| `vehicles::made::times_and_the_newest_...` | 1 of 8, and later 2 of 117 | The list said that an archived report was unavailable. The simulated store takes seconds for a tenth of its requests | With an archive, it asks once more |
| `splits::recoveries::recover_replaces_children_...` | 3 of 18 | It stopped its readers, but one was under way and got a false child's cursor | No reader is started |
| `growth::a_server_that_returns_...` | 10 of 18 | Balancing moved a replica. And its wait for a replacement was over at once, since any earlier move ended it, so **the test had never replaced the server** | It waits for rest, and then for a target without that server |

## Set-ups that assumed what a seed gave

`World::arranged` lets a test change the roots that the seed has drawn for its vehicles, and draws the rest as before. The planner places a split's children by the load, which a test cannot dictate. So those tests try seeds until one gives the layout, and only then begin to assert.

| Tests | Assumed | Now |
|---|---|---|
| Nine in `given_up` | Vehicle 0's shard is not on the control group's five servers and has a second vehicle, and the first root has one | Arranged |
| Two of parked vehicles, in `archive` and `history` | Another vehicle shares the shard | Arranged |
| `blackouts::a_blackout_that_only_three_...` | The shard is not on those three | Arranged |
| Two of bursts in `queries`, and `vehicles::latest::..._one_round_of_scans` | The leader is in the middle site. A cold leader answers 1,500 queries in 175 ms there, and in 310 ms at an end | Arranged |
| `salvage::what_a_salvaged_object_lacks_...` | The vehicle's part is on a lost server | Arranged |
| `small_queries::queries_that_lack_the_same_bytes_...` | The two lowest servers have parts, and not parity | It kills the two that have parts |
| Two in `full_disks` | The log gives no room back after the disk has been resized | They resize it again |
| Six in `splits`, two in `given_up`, and one in `confirmations` | A child has other servers or another leader than its parent, and a vehicle | They look for a seed |

`upgrades::a_group_heals_unaided_...` failed on 5 of 10, with the control group unrepaired. It was rewritten for version 4 before we traced it, and now passes on 20 of 20.

## Afterwards

The 34 tests above, other than that of bug 3100, then passed all of their 685 runs, with up to 30 shifts or 45 s each.
With its bug planted again, `history::an_unsafe_recovery_gives_up_no_report_...` failed on 8 seeds of 8. We planted no bug for the other tests that we changed.

## An independent check

A model that wrote none of these edits compared each with the test that it replaced.

| Edit | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `history::an_unsafe_recovery_gives_up_no_report_...` | Yes. Run again, it failed on 2 shifts of 17. Each time the session had logged two reports beyond its last ack, and the server's hash was exactly the expected one, spoilt once. So no byte was wrong | For its own bug, yes: the assertion is unchanged. But no report is now under way at the loss, and no backlog waits at the recovery. `held_reports` covers a held report that is given up, and the audit's `unsafe-recovery` timeline a loss under load |
| `failover::a_report_that_was_forwarded_...` | Yes. The protocol lets an ack say that all was saved already, and the promise is at most once | For what its name says, yes. The vehicles are still offline, the bound is still 1.5 s, and each ack is checked against the disks. It no longer notices a needless second forward, and why those happen is still untraced |
| `vehicles::made::times_and_the_newest_...` | Yes. The API says that `unavailable` is worth asking again | It was not, since it threw away the whole first list if one vehicle was late. It now checks every newest report of both lists |
| The two thieves in `splits::recoveries` | Yes. Both already meant to have no reader | Yes. They lose only the reads from before the theft |
| Set-ups that look for a seed | Yes | Yes. They choose by the layout, or by a fact that was a precondition, before the fault that they are about. Each fails if no seed fits |
| Set-ups that are arranged | Yes | Yes. But three pin the leader to the middle site, so their bounds on time say nothing of the ends |
| `--new` in `results_rig.py` and `lost_erasure_and_mail_under_wrong_clocks.py` | The product changed. Those keys are new, and the cases are about feeds and erasures | Yes. `repeat_from_a_folder_with_a_hole.py` checks that a folder with a whole record needs no `--new` |
| `--new` in `repeats_after_a_restore.py` | Likewise | It was not, since a true repeat from its own folder had `--new` too. That one now has none |

After the two edits, the simulated test passed on its seed and on 12 shifts, and the script's five cases that reach that line passed. No bug was planted in this check.

## Another "holds other bytes"

`held_reports::a_cut_off_child_confirms_...` failed so under shift 33,000. No byte was wrong: computed by hand, the server's hash was exactly that of the vehicle's three reports, and the test had expected it to be spoilt.

The world makes a fifth of that vehicle's reports urgent, and on that seed the parent's was. An urgent report goes in a packet of its own. So while the test let the vehicle send its next one, it heard
the ack of the first, 20 s before anything was given up. It then held only the child's report, which the child rightly confirmed. Our first guess, a welcome that let it erase, was wrong.

The set-up now takes the first seed on which the vehicle still holds both, and fails if there is none. Its usual seed and its assertions are unchanged, and it passes on 12 shifts of 12.
The earlier edit, which waits for the vehicle's retry, was needed too: without it the child had a later report only if a retry happened to be due.

## Bounds that are missed

No bound was loosened, and each test keeps its seed. Each expected failure begins at a seed that fails, and goes on through others, so that it outlasts a shift.

| Bug | Test | Failed | By how much |
|---|---|---|---|
| [590](bug-590-fresh-reports-wait-in-some-floods.md) | `flow::fresh_reports_hardly_wait_...` | 6 of 15 | Up to 1.7 s, against 1 |
| 590 | `flow::nor_do_they_wait_if_the_links_...` | 5 of 21 | Up to 2.1 s, against 1. Or too few reads were answered |
| 3101 | `slow_servers::a_stall_as_its_link_turns_slow_...` | 1 of 180 | Out after 3.1 s, against 3, and 0.7 on another seed |
| 3101 | `slow_servers::a_server_whose_way_in_is_choked_...` | 4 of 25 | Out after 0.9 to 1.5 s, against 0.8 |
| 3101 | `slow_servers::a_server_may_catch_up_...` | 3 of 14 | Not out in the 2 s for which it stalled |
| 3102 | `flow::backlogs_fill_links_...` | 1 of 4 | 48.5% of the link, against 50 |
| 3102 | `queries::large_reads_do_not_hold_up_...` | 1 of 30 | 1.001 s, against 1 |
| 3102 | `stolen_time::a_starved_server_leaves_...` | 1 of 4 | 1.51 times the calm wait, against 1.5 |
| 3104 | `queries::a_few_queries_are_answered_...` | 1 of 30 | 3 of 301 timed out, against none |

Bug 3101, and the starved server of bug 3102, have since been [traced and fixed](bug-3101-queues-excused-what-they-could-not-cause.md).

In both stalls of bug 3101, the server's own burst after a stall counted as a queue of 0.3 to 1.8 s, which excuses lag. We did not prove that this is the whole cause, and did not trace the others.

Those in `flow` and `queries` have since been [traced and fixed](one-budget-for-a-link.md).

## What is left

- A test that got few shifts may hide a failure as common as one in three.
