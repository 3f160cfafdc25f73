# Checks of the promises, up to 7e549f72

These are the accounts of earlier checks of [the list of promises](../testing/audit/promises.md), whose numbers they use. Each is as it was written then.
[The check of restores from disks](the-check-of-restores-from-disks.md) came next.

## The checks at 500fd10b and 7e549f72

Each was made by someone who wrote none of the code, on development builds, with every server its own process. Neither ran a scenario or the Kafka sink.
Where the recorder is named, it was not checked that these seeds reached every promise that it can judge.

### At 500fd10b

**146 held, 15 were broken, and 40 were not checked.** P19, P73, P130 and P157 are among the broken since they differ on purpose, though those cases were not made again.

| What ran | Result |
|---|---|
| The recorder, with seeds 2361000 to 2361008, 2361102 and 2361103, and every option but `--sink` | All 11 held |
| The second recorder, with seeds 7101 to 7108, in 943,000 reports and 33,000 queries | All 8 held |
| 48 spot checks: `protocol`, `failover`, `operating`, `security` and `library` | All passed |
| 31 cases of fixed bugs | All held |
| Six cases of bugs 269, 278 and 281 to 283, which were open | All showed their bugs. Bug 269 broke P152, and bug 278 broke P75 and P145 |
| Retention through splits and blackouts with fast clocks, and disks that were mounted late or detached | Held |
| Six new cases, each with a control that held | They are bugs 303 to 308, and broke P3, P30, P104, P171, P174, P176, P177 and arguably P159 |

These counts leave out what other tests found among bugs 284 to 345.

### At 7e549f72

This followed the fixes of those bugs, of which 322, 341 and 343 are still open. It ran at load averages of 120 to 200.
**Of the 94 promises that it tried, 85 held and 9 are broken. The other 107 were not checked.**
Four of those count as broken too: P19 and P157 as before, and P182 and P197 by open bugs.
Nine of the 11 that faults broke at 500fd10b now hold. P75 and P145 do not.

The first three rows used an earlier build, made as 9694a126 was committed, which lacks the fixes of bugs 332 to 335, 339 and 340.

| What ran | Result |
|---|---|
| 40 cases, of bugs 246, 269, 276, 278, 281 to 283, 289, 290, 303, 305, 306, 309, 316, 318, 321, 323, 326, 338 and 344 | All held |
| The scripts that found bugs 304, 307, 308 (three times) and 330, which are not in the repository | All held |
| A restore in which every clock is slow (twice), a feed from the printed time with no `--skip-lost` (twice), and snapshots that run past their retention (once) | Each broke its promise, as below. Each held with its trigger left out |
| At 7e549f72, 10 cases, of bugs 246, 278, 318, 332 to 334 and 340 | All held |
| At 7e549f72, the case of bug 278, after which the new servers' clocks are set back by half of the skew for 10 s | It showed bug 341 in both runs, and held with no such step |
| At 7e549f72, the recorder, with seeds 2417000 to 2417008 and every option but `--sink` and `--restore in-place-twice` | All nine held |

### What was broken at 7e549f72

P19, P26, P73, P130, P135, P146, P154 and P157 differ from their words on purpose, as their rows say. The rest are faults, or limits that the guides admit:

| What happens | Shown | Breaks |
|---|---|---|
| [Bug 389](bug-389-large-reads-fill-narrow-links.md): large reads fill narrow links | On real processes | P183 |
| After a restore in which the operator's clock, the store's and the new servers' are all slow, a read by date is answered short. No clock there knows better | On real processes | P75, P145 |
| Snapshots with no archive expire reports by their own retention until `restore --in-place` is run | On real processes | P151 |
| [Bug 107](bug-107-three-overloads-outlast-their-causes.md): some overloads outlast their causes | In the simulation | P182 |
| [Bug 322](bug-322-a-rehearsals-revocations-can-be-passed-on.md): a thief can pass on what the root signed for a rehearsal | By a test, and not on real processes | P197 |

## The check at d693e53c

It followed the fixes of bugs 213 to 267, and used a development build, at load averages of 10 to 280. A few cases were run on two later commits, which are named.
Of the 21 promises that were broken at ed48bce2, 14 now hold. No scenario was run. Nor was the case of bug 281, which is open.

| What ran | Result |
|---|---|
| The recorder, with seeds 2303680 to 2303688 and every option but `--sink` and `--restore in-place-twice` | Eight held. Seed 2303680 had one wrong answer, which broke P73 |
| The second recorder, in four runs of 614,000 reports and 12,000 queries | No wrong answer, lost report or repeated nonce. One run did not end `healthy`, as below |
| The cases of [faults 1 to 10](#faults-found-at-ed48bce2), and of bugs 215, 218, 255, 266 and 267 | All held |
| 11 spot checks | All passed |
| The cases of P19, P130 and P157 | As before: an ack has 29 bytes, a shard waits for its store after a blackout, and one hot vehicle makes replicas move |
| At fc911f73, cases of bugs 215, 217, 219, 243, 245, 247, 268 and 272 | All held |
| At a647557b, the case of bug 273 | Held. At the two earlier commits, all five restored servers stopped |

### What was broken at d693e53c

P19, P130, P157 and the `end` of P73 differ from their words on purpose. The case of that `end` was not made again. The rest are faults:

| What happens | Shown | Breaks |
|---|---|---|
| `last=N` gives more than N if the vehicle's newest reports have expired, and it reports while the query is answered. The read starts again at the first report that is kept, with no limit and the session's new end. It takes no fault, and loses nothing. It is [bug 276](bug-276-a-query-for-the-last-report-gave-several.md), which was fixed after this check | For 35 to 39 of 40 vehicles in each of four runs, up to a647557b, and for none without expiry | P73 |
| [Bug 278](bug-278-a-restore-shares-a-slow-clock-with-its-store.md): `restore` shares a slow clock with its store, and the lost span is answered short | In three runs of three, up to fc911f73, and in neither of two with right clocks | P75, P145 |
| [Bug 269](bug-269-some-disks-of-a-lost-history-are-still-let-in.md): a copy of a lost history's disk stalls the restored group | At fc911f73 and at a647557b | P152 |

### What was not counted at d693e53c

In one run of the second recorder, a server whose limit on open files had been cut to 80 or fewer exited with an error that named that limit.
The recorder did not start it again, as a service manager would, so the group stayed `degraded`. Every shard went on acknowledging. This was seen once, and not repeated.

## The check at ed48bce2

It used a development build, at load averages of 100 to 430. Nothing that was fixed after that commit was tried, which includes bugs 213 to 219.

| What ran | Result |
|---|---|
| The recorder, with seeds 2244120 to 2244128 and every option but `--sink` and `--restore in-place-twice` | Eight held, and one raised [a false alarm](#alarms-that-were-not-counted) |
| A second recorder, with a judge of its own, in 22 runs of 3.8 million reports and 68,000 queries | No wrong answer, lost report or repeated nonce. One run did not end `healthy`, as below |
| 18 scenarios, with seed 8801 | 17 held, and `flood_archive` held in two runs of three |
| 53 spot checks | All passed, three of them at a second try |
| 79 reproductions: those of `saved/` and of bugs 177 to 212 and 220, but for the manual ones | All held |
| The reproductions of bugs 213 to 219, which were open | All showed their bugs |

The second recorder is not in the repository. Its vehicles keep many overlapping packets in flight, and some have clones. It holds every ack to the running hash of the final history.
Its servers lose unsynced writes on ext4, fill their disks, run out of descriptors, and have their devices or file systems fail under them. They start without their disks, or with parts of an earlier copy put over them.
Meanwhile shards split, up to 60 in all, and move.

**Not tried again:** P12, P13, P68, P69, P70, P71, P100, P101, P102, P103, P120, P183, P184, P185 and P195.
Most need a build of the Kafka sink or of the C library, or a quiet or larger machine.

### Faults found at ed48bce2

Each was shown at least twice on real processes, and not with its trigger left out. The crash of P186 was tried only once. None had a number or a reproduction in the repository when this was written.

| | What happens | Breaks |
|---|---|---|
| 1 | A checkpoint does not say whose it is. If one server's file for a shard holds another shard's, and that is further on, all five replicas take it, and the shard's acknowledged reports cannot be read. If only its index is further on, that replica stays behind | P14, P40, P122, P186 |
| 2 | In a group that was restored from the archive, `unsafe-recover` takes an empty disk for a replica. Queries then lack what was archived since the restore, with no error | P31, P32, P75 |
| 3 | If an unsafe recovery takes a parent's last reports and its children survive, neither the command nor `status` lists the loss | P32, P123 |
| 4 | `restore` believes the clock of the operator's machine. If that is an hour behind, the lost span is answered short, and a reader that goes on as it was told misses reports | P75, P145, P154 |
| 5 | `restore --in-place --rehearse` restores the running group if it can reach it, and no vehicle can then report | P148 |
| 6 | After `restore --in-place`, `status` says `healthy` while objects that the lost history purged are being made again, and queries that need them fail | P170 |
| 7 | `query --last N` prints more than N if they take several pages and the vehicle reports meanwhile | P73 |
| 8 | `feed --follow --since` gives a new site's earlier reports too, if the first server that it asks has missed that site | P94 |
| 9 | After `restore --in-place`, the table stays on the lost history if that history let an object expire | P137, P138, P139 |
| 10 | After `restore --in-place`, one version of the table has both histories' reports, if the lost one had split | P137 |

### Alarms that were not counted

- **Seed 2244128** found a purged piece on a server that had been removed while it was cut off. Erasure excepts the disks of removed servers, and the recorder had yet to wipe it. The judge now excepts them too.
- **`flood_archive`** once counted two disks for one session of 496. All five had its whole count, and every report was read afterwards. `inspect` leaves out a disk that lacks any piece of the shard, and the other three had each just been away.
  `inspect` gave that warning for just those three. Each had fetched a checkpoint before the report was acknowledged, and so lacked earlier flushes, and not the same ones.
  The disks were not kept. `history_outlives_the_only_two_disks_that_have_a_piece_of_every_flush`, in the simulation, repeats those faults and then wipes the two that would be counted. Nothing is lost. The checker now [counts such disks](bug-285-the-audit-missed-copies-on-disks-that-lacked-another-flush.md).
- **One run of the second recorder** stayed `degraded`, since a server went on refusing the excess of its queries. That server led 46 of 52 logs. Another seed with the same faults ended `healthy`.
- **Two more of its runs were stopped.** One had an error of its own. In the other, four servers started without their disks while others were being drained, and two shards stopped with three voters lost, which is beyond the limit.
  `simulation/tests/missing_disks.rs` shows how: a drain gives a shard a third voter on a stand-in folder, and the recorder deleted those folders.
- **Three spot checks** failed at first: those of P17 and P115, since `TMPDIR` was not a tmpfs and so no restart had its proof, and that of P35, at a load average of over 300.

## Where a document weakened or contradicted another

These are as they were found at 7bb62ac. [What is true of each now](#what-is-true-now) follows.

1. **"Remains readable through crashes, pauses and restarts"** (brief) has no condition. The documents add several. Two reboots while a third server is away stop the shard, reads included, until that server returns or an operator removes it (operating, A shard is waiting for a dead server), although three stored copies may be up. A blackout needs all five voters back.
2. **"Stored on 3 servers in at least 2 sites"** (brief) holds in the log only. After a flush a report is in one Parquet part and two parity files (history), and once archived it is on none of the servers' disks, in a store that may be one folder (archive). Losing any three of five disks then loses history that three whole copies might have kept. The README states the promise with neither condition.
3. **"No gaps below the highest acknowledged number"** (brief). Retention, erasure and abandoned history make a query start late or fail with 410, and the feed passes over erased reports with no sign (erasure, At once), although data, Retention says "Nothing is skipped in silence" and the feed promises "every saved report once".
4. **"Accepted at most once"** (brief) ends at an unsafe recovery or a restore, which give sequence numbers out again (limits, A restore; operating). After an unsafe recovery no cursor is refused, so only the operator can tell readers.
5. **"No key and nonce pair is ever used twice"** (brief) ends with three rolled-back disks, or with snapshots of every disk and no archive that answers in 5 s (limits). "Nothing can tell."
6. **"Any live server can decrypt"** (brief). A server that has just started lacks time, keys or nonces until it has met a peer (`no_time`, `no_keys`, `no_nonces` in openapi, /v1/health), and acks stop after about a day without the control group (limits).
7. **"10 seconds after a rekey"** (brief) is counted from when the command returns, which is when the last shard has committed it. A shard without a quorum holds the command up without bound. It ends a packet key, and not the ticket secret from which the next is derived (README).
8. **Scale.** The present code has not run at the brief's size (performance, top), and deploying.md gives the first version's figures as what a server needs. growing.md allows 1 GiB a server, which performance.md records as missed in a surge.
9. limits, "Known faults where erasure meets a restore", admits four bugs that contradict disaster-recovery ("Everything up to the copy") and erasure (only that vehicle's reports go).
10. erasure, What is left, says that a purge deletes unlisted objects "of flushes that it covers", as a feature; limits calls the same thing a bug; and operating says that such objects "may be the only copies".
11. openapi says that a purge "is done once they have left their holders' disks and the archive", and `erase --now` says "wait until they are gone". erasure, What is left, excepts a former holder's log for ten minutes.
12. openapi says that "Every command is safe to repeat". Its own /v1/bootstrap says that twice "would found a second group", and limits says that two `recover` commands at once, beside a split, leave a move that never settles.
13. openapi's `KeptFrom` is "given only if the reports first asked for have expired", but erasure and data give it for erased ones too. Its /v1/health lists no state for a failed disk or for a group that awaits `restore --in-place`.
14. README says that an old key is accepted for 10 s, and protocol says 7 s (a stronger claim). architecture says that no ticket outlives 16 steps, and protocol that it outlives 15.
15. threat-model says that a stolen server cannot "claim ... a revocation", and under "What we do not defend against" that it "can revoke vehicles". The first means credentials only.
16. data says that "A session id is derived from the name", but its prefix is that of the home site (regions), so one name can have a session under each prefix.
17. growing says that a shard that is hot for a minute splits, and that "Overload does not hold back a split that is due"; limits says that a deeply overloaded one "often does not".
18. kafka promises "exactly once" in bold, and has never run against Apache Kafka (kafka, Limits).
19. regions says that `drain` and `remove` refuse to leave a region with under five servers; limits and operating allow it by `remove --now`, or for a server that is dead.
20. disaster-recovery says that a restore loses what is younger than `--after`; archive says that a quiet shard's reports stay local for up to three times that, and a busy one's for some hours more.

### What is true now

| | Outcome |
|---|---|
| 1 | The conditions remain, since a shard that cannot prove that its disks are current must not answer. The README now says so, and [limits](../docs/limits.md#when-a-shard-waits) lists when a shard waits |
| 2 | The README says that older reports are kept as coded pieces or in the archive alone, and gives the limit of two lost disks |
| 3 | The README says that retention and erasure make a query start later. The feed's promise, in data and in openapi, now excepts erased reports, and "skipped in silence" is said of expired ones |
| 4 | The README says that a restore or an unsafe recovery gives numbers out again. That no cursor was refused was bug 47, which is fixed |
| 5 | That was bug 5, which is fixed: nonces now have random bits. [Limits](../docs/limits.md#nonces-after-disks-go-back) gives the chance that is left, and forbids resuming a snapshot of memory |
| 6 | The README says that a server must first hear from a peer. Limits has the day without the control group among the times when a shard waits |
| 7 | The README now says from when the 10 s count, and limits that `rekey` waits for a shard that is down. The README already excepted the ticket secret |
| 8 | The README says that this code has not run at that size. Deploying now says whose figures it gives. It and growing give the 1.2 GiB that a surge took, and performance still records the miss |
| 9 | Those were bugs, which are fixed, and that section of limits has gone |
| 10 | That was bug 44, which is fixed. Erasure, archive and operating now agree that such objects stay, and that a purge writes them again |
| 11 | The exception remains, and a spot check has timed it. Openapi now states it. The help of `erase --now` does not |
| 12 | Two `recover` commands at once were bug 33, which is fixed. Openapi now says that a command is safe to repeat with the same body, and which second bootstrap is not |
| 13 | Openapi was wrong, and is mended. A server with a failed disk answers 503, and one that awaits `restore --in-place` answered `no_time` |
| 14 | Neither is a contradiction: 7 s is within 10, and a spot check saw a ticket work at its 15th step and not at its 16th. Architecture now says it that way |
| 15 | The threat model now says "a credential's revocation" |
| 16 | Data now says that the id depends on the home too. That one name could be registered twice was bug 70, which is fixed |
| 17 | That was bug 106, which is fixed, and the row of limits has gone |
| 18 | It has still not run against Apache Kafka. The README says so, and now the page's first paragraph too |
| 19 | A dead server can be removed from a region of five, as a trial showed, and must be, to free a shard that waits for it. Regions now says so |
| 20 | Disaster recovery was wrong, and now gives the archive's figures |
