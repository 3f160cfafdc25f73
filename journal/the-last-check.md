# The last check of release 0.2.0

Earlier checks of restores gave the command sound sources, and ran it once. This one played an honest but clumsy operator, and then repeated the whole audit. It was made by a model that wrote none of the product's code, but had read the restore's.
[The list of promises](../testing/audit/promises.md) has the results.

## Clumsy restores and recoveries

Each trial had five or six real servers. They began on 3ae44d34, and each fix was then tried in turn. The scripts are not in the repository, but each bug has a case of its own.

| The operator | What happened | Now |
|---|---|---|
| Gives copies whose logs are cut short, or missing | Queries gave 18 or 3 reports of 23, and a revoked van was acknowledged, with no word of damage | [Bug 751](bug-751-a-restore-took-a-cut-log-for-whole.md), fixed |
| Repeats a restore from the shell's history, while the restored group runs | It succeeded, and went back behind that group's reports and revocations | [Bug 752](bug-752-a-restore-went-back-behind-a-later-group.md), fixed |
| Lets the old group start when power returns | It acknowledged reports that the new one never got | [Bug 753](bug-753-the-old-group-came-back.md), fixed |
| Restores a group that is only frozen | The same, after that fix | [Bug 780](bug-780-an-old-group-that-never-stopped-goes-on.md). The woken group now acknowledged for 46 s, and then no more. Those reports are still lost |
| Gives an unprotected store as `--to`, or a folder on an old disk | It was taken for the only copy of all history | [Bug 754](bug-754-a-restore-took-an-unprotected-store.md) and bug 752, fixed |
| Bootstraps a restored group again, from an early copy of its folder | It wrote over its own backups, so an archived report and a revocation were lost for good | [Bug 756](bug-756-a-restored-group-was-bootstrapped-twice.md), fixed |
| Restores twice, and bootstraps both | Both served | Bug 757. It asks once the other has a backup, but **did not ask a few seconds after the other's bootstrap** |
| Runs a needless `recover`, or mistypes its id | The archive was forgotten unasked, so a later restore undid a revocation | [Bug 760](survey-plan-order.md), fixed once an upgrade is finalised |

These did no harm:

- Wrong paths as disks or stores, one disk given three times, and a list of revocations as UTF-16 or CSV. A misspelt name in that list is blocked instead of the right one, and the command says so.
- A restore that was declined at its second question, and repeated with other disks.
- The root's commands from the old group's folder, with or without the new `group.id` or `admin/`. With the new `group.id`, its `credential revoke` does take effect.
- `recover` under load: from a stale folder after the archive had moved, two at once beside a split, killed six times, and with servers down.

## The last runs

These used a release build of 1383acf2, on 32 shared cores at load averages of 65 to 190. The sink was a development build of 826f34ff.

| What | Result |
|---|---|
| The recorder: `90101 40 --upgrade`, from 470dfff1; `90102 60 --restore disks --also move harry`; `90103 60 --also links aimed blackouts --sink`; `90104 50 --also local disks wake maintenance`; `90105 50 --restore archive --also region`; `90106 50 --also unsafe stale clocks`; `90107 50 --also starved` | All 7 held, in 190 faults, 191,000 Saved acks and 46,000 queries. All 324 doctored records were rejected |
| The 53 scenarios, with seed 13 | 52 held. `surge` failed by [bug 781](bug-781-status-missed-refusals-across-an-election.md) |
| The 65 spot checks | 64 held. That of P237 failed in its set-up, and held once that was changed as below |
| Random restores, with seeds 221 to 223 | All held. So had ten on the builds just before |
| The reviews' 43 cases in `restores`, `field` and `fixed` | 35 held, 8 stopped in their set-up, and none was broken |

Of those eight, six give `archive set` a store that is now refused, and held with `WRENFIELD_UNPROTECTED_STORE=1`. The other two held in copies that follow today's steps:
`snapshots_under_default_settings` restores running servers in place, and `documented_anycast_is_deaf` needs `examples/plan.sh`.

Three of the 35 show little:

| Case | Why | What covers it |
|---|---|---|
| `restarted_snapshots_pass` | It takes the refusal to restore running servers for success | `restore_from_disks.py fed` |
| `every_third_packet_stops_a_backlog` | It drops nothing, since no packet is now over its 1,000 bytes | A copy with 300 bytes held |
| `damaged_log_reuses_nonces` | The damaged group rightly answers nothing, so no nonces are compared | It would still fail if that group reused one |

The trials behind P224, P227 to P229, P232 and part of P230 were [last run on 0ca9cfe3](the-check-of-commands.md), and so was the checker's restore by the guide (P146, P217).
No real Kafka, S3, chip or second machine was used, and no speed was measured. Servers were starved by signals, and not by a host.

## What this check missed, and the runs after it

A simulated test then found [bug 790](bug-790-a-page-in-parts-lost-its-newer-fields.md), which broke P236 at 1383acf2 though its spot check had held. The audit had read flags and times of making only in small pages, and the recorder still judges neither.
`answers/large_page_loses_its_flags.py` now reads large ones through every server. It failed 3 runs of 3 on 1383acf2, and none of 3 with the fix.

| On a release build with that fix | Result |
|---|---|
| The recorder: `90111 30 --upgrade`; `90112 60`; `90113 40 --restore disks --also links` | All held, and all 139 doctored records were rejected |
| The 5 spot checks of `features` | All held |
| The reviews' 43 cases | The same 35 held, and the same 8 stopped in their set-up. The six held again with the variable |

[Bug 791](bug-791-a-sweep-outran-a-backup.md) was fixed later still. The recorder then held once more (`90114 50`), on a development build of 8ecbd149. The scenarios and the other spot checks were not repeated after either fix.

## Checks that were changed

| Check | Change | As strict? |
|---|---|---|
| The spot check of P237 | `recover` now leaves the group degraded, so the check waits for health after `archive set`, and not before | Yes |
| That of P148 | It deletes the restore's note before it uses the old group. It had passed only by beating the next footprint | **No,** as the promise is weaker |
| The simulation's judge of copies | After an unsafe recovery, a part that has no description counts as empty | **Slightly looser,** as the product rebuilds so |
| Its judge of purges (bug 704) | A holder that left and returned is held to a second purge | Yes, for what `erase --now` promises |
| Storm 361 in `.ci/run` | It was briefly expected to fail, as a case of open bug 590. Bug 790's fix shifted its events, and it must pass again | Yes |
| The simulation's caches and bug 741; `large_groups.rs`; `later_disk_costs_the_last_entry.py two`; `in_place_brings_back_a_shorter_retention.py paused`; the set-ups that now give `--forget-archive` or `--unprotected`, or delete the note | | Yes |

The fix of bug 700 and the lab's `trunk` were read too, and seemed sound. The trunk moves some of the kernel's work off the server's cores.

**P148 was reworded.** It had said that a restore changes nothing that the running group uses, and that the old group may go on running. A real restore now stops that group on purpose. P244 to P252 are new.
