# Faults known from reading

Two readings of release 0.2.0 (b816d14c) listed 158 possible faults, and ran nothing. Items 1 to 63 are warnings in its guides and messages that stood in for a fix.
The lettered items are what this journal had left open, accepted or unexplained. The table says what became of each, with items that are the same thing in one row.

**3 items are not yet tried, and 20 more are in rows with a part that is not.** The drills ran on one machine, with disks in memory, so a fault that did not recur may still be real. A number such as P34 is one of [the promises](../testing/audit/promises.md).

- *Fixed* and *open* give the bug, whose entry has the evidence. Some fixes take effect only once an upgrade is finalised.
- *Impossible* means that the fault stays and has no safe fix. That and *no bug* are either *shown*, by a model or a run, or only *argued*.
- *Disclaimed* is a thief's power that [the threat model](../docs/threat-model.md#what-we-do-not-defend-against) does not defend against.
- *Not yet tried* means that, since those readings, no fix has been tried and nothing has settled it. The fault may well be real.

| Items | What happens | Outcome |
|---|---|---|
| | **Lost data** | |
| 1, L2 | A restore from a store with lost and garbled objects leaves reports unreadable | Fixed: [793](bug-793-a-restore-from-a-store-that-lost-objects.md), [863](bug-863-a-restore-copied-a-garbled-object.md) |
| 2, L1 | A backup names an object that the store lacks | Fixed: [795](bug-795-a-backup-names-an-object-that-the-store-lacks.md) |
| 3, L3 | An old group wakes after its restore, and acknowledges reports | Fixed: [780](bug-780-an-old-group-that-never-stopped-goes-on.md), [1401](bug-1401-a-restore-missed-a-large-groups-survivors.md). After `--despite-running` it still acks for up to a minute. Impossible if it runs on without its store, argued: to it that is a store's outage ([1061](bug-1061-an-old-group-runs-on-without-its-store.md)). Fixed for the check of its disks: [1461](bug-1461-the-check-of-old-disks-ignores-credentials.md), [1467](bug-1467-the-check-of-old-disks-ignores-mailboxes.md) |
| 4, L6 | Two restores of one group are both bootstrapped | Fixed: [885](bug-885-bootstrap-never-saw-an-earlier-rival.md), [1131](bug-1131-a-rival-with-a-new-root-served-on.md). Fixed too if one replaced its root while its store was away: [1466](bug-1466-bootstrap-does-not-stop-every-rival.md). Impossible if they share no store and no `authority/`, argued: the second sees just what a first would |
| 5 | One `--yes` agrees to losses that `restore` never showed | Fixed: [874](bug-874-yes-agreed-to-losses-never-shown.md) |
| 6, L4 | A restore loses a damaged object whole, and mends nothing before a purged one | Fixed: [1220](bug-1220-a-restore-lost-a-damaged-objects-sound-pages.md). The second half has no test of its own |
| L5 | A restore drops a last batch that under three very old snapshots have | Impossible, argued: no source says that it was committed ([603](bug-603-a-later-disk-costs-the-last-entry.md)) |
| 7, L8, S3 | Every disk goes back to a snapshot unnoticed, which undoes reports, revocations and erasures | Impossible with no store or no later footprint, argued: a power cut leaves the same ([367](bug-367-undeclared-snapshots-were-not-flagged.md)) |
| 8, L9, L10 | Two disks are lost and a third goes back, or old copies revive former voters | Impossible with no store, shown by the quorum model (`ThreeMayBeLost`, `AnyCopyMayBeRestored`). Fixed for the first if the store has a later footprint: [1980](bug-1980-a-later-footprint-was-ignored-without-a-blackout.md). Not yet tried: a fork that outranks the rightful log |
| 9 | A former voter and two others lose their disks just after a move | Impossible, argued: three pieces of five are gone |
| 10 | A server starts without its disk, and hides erased bytes | Fixed from group version 3: [894](bug-894-a-server-without-its-disk-hides-erased-bytes.md). Fixed for a change before that: [1463](bug-1463-a-change-of-disk-before-finalising-is-missed.md). It still joins on the empty folder |
| 11 | A server that is resumed from a snapshot of its memory counts at once | Impossible from what servers see, argued: to it, and to peers that have not heard from it since the snapshot, it has only been paused. Not yet tried: heeding a hypervisor's signal, which needs virtual machines to test |
| 12 | `bootstrap` from an old `authority/` founds an empty group with the lost one's id | Fixed: [1570](bug-1570-an-old-authority-founded-wiped-servers.md). Impossible if every server has also rebooted and has a read-only or fresh folder, argued: all is then as before the first bootstrap |
| 13, L7 | A restore uses a store that was left without a note, or goes behind a later group | Fixed: [885](bug-885-bootstrap-never-saw-an-earlier-rival.md), [886](bug-886-a-store-was-left-without-a-note.md), [1345](bug-1345-a-recovery-ignored-an-unnoted-move.md), [1464](bug-1464-recover-hid-an-unnoted-move.md). Impossible with only an earlier copy of `authority/`, argued: nothing that it reads has changed |
| 14 | The root key is used on the old group after a restore | Fixed: [887](bug-887-the-root-key-took-vehicles-back.md). Impossible for another copy of `authority/` if no store has the restore's note, argued: nothing in its reach has changed |
| 15 | Firmware erases unsaved reports across a hole in its flash | Fixed: [1364](bug-1364-reports-were-erased-by-a-count-of-others.md). Impossible if a second device has its credentials, argued: that looks like the decay of a saved report |
| 63 | Copies of disks follow one later disk, and drop reports that only they had | Fixed: [343](bug-343-restarted-snapshots-hide-a-lost-server.md) |
| L11 | Three pieces that are each damaged in many places of one page are not recovered | Fixed for one error in each symbol: [1501](bug-1501-scattered-damage-defeated-a-repair.md) |
| L12 | Removals across a partition, and a yes from `safe-to wipe`, take three of a log's disks | Impossible, argued: `remove` must work with no quorum. The shard stops |
| L13 | A restored shard loses three servers before its first backup, and begins empty | No bug, argued: reads are refused, and the former folder can be restored again |
| 58, L14, W3 | Until an upgrade from 0.1.0 is finalised, `recover` forgets the archive and several fixes are off | No bug for `recover`, shown: it says so, queries of the archive are refused, `status` names the step, and `archive set` gives every report back. The rest is 0.1.0's behaviour until finalising, which the promises allow, argued. Not yet tried: having the command line alone wait for a revocation's backup |
| | **Wrong answers and repeats** | |
| 16, W4 | A done or cancelled command runs when it is sent again under its `--key` | Fixed within a key's limits: [900](bug-900-a-repeat-ran-a-done-command-again.md), [1260](bug-1260-replaced-settings-pushed-out-spent-ids.md). Open beyond them: [901](bug-901-a-cancelled-command-ran-after-its-expiry.md) |
| 17, W6 | The bridge saves MQTT messages twice after a kill | Impossible at QoS 1, argued: a message has no lasting identity. Not yet tried: QoS 2 |
| 18 | A gateway's part is saved twice if its answer is lost while the vehicle goes to a tracker and back (also in W6) | Fixed: [1366](bug-1366-a-part-is-repeated-after-a-spell-with-a-tracker.md) |
| 19, W7 | Firmware saves a report twice after its flash destroys one | Open beside an urgent report, after two reboots: [1365](bug-1365-a-destroyed-report-repeats-another-beside-an-urgent-one.md). Impossible if the newest records are wiped, argued: no trace is left. Not yet tried: a power cut with a full flash and a bad sector |
| 20 | A repeat of a failed `send` saves its lines twice | Fixed, by a key or a refusal ([848](bug-848-a-repeated-send-saves-lines-twice.md)) |
| 21, W1 | Reads by date are short if every clock is slow at a restore | Fixed if the store has a later footprint: [650](bug-650-every-clock-is-slow-at-a-restore.md). Otherwise impossible, argued: a right restore at an earlier date looks the same |
| 22, W2 | `status` says `healthy` after an election, though packets have been refused for 7 s | Fixed: [781](bug-781-status-missed-refusals-across-an-election.md). It was never reproduced, so only a unit test shows that |
| 23 | A server that cannot reach some peers looks healthy, and its vehicles stall | Fixed: [810](bug-810-a-server-with-missing-paths-looked-healthy.md) |
| 24 | `healthy` covers neither a disk that would hang nor rot in the archive | No bug, argued: the guide says what it covers, and rot gives an error. Shown once: a flipped bit failed the query, and `status` named the object. Not yet tried: scrubbing the archive, which would be a new feature |
| 25 | Nothing notices that a feed, a sink or a table's keeper has stopped | No bug, argued: nothing promises to watch them. A reader that comes too late is refused (P109), and a purge that waits raises an alert (P115) |
| 26 | The sink repeats or skips reports when it must begin again | Fixed for a deleted topic of cursors: [929](bug-929-a-sink-without-cursors-repeated-every-report.md), [1322](bug-1322-a-running-sink-repeated-every-report.md). No bug after a restore or an expiry, argued: it stops and says why (P102), and repeats or skips only when given a flag that says so |
| 27 | A limited reader's cursors skip the earlier reports of a vehicle that it is given | Fixed for `feed` and the sink: [923](bug-923-cursors-skipped-a-vehicle-that-was-added.md), [1290](bug-1290-fewer-shards-forgot-a-readers-vehicles.md). Open for a program that calls the API: [923](bug-923-cursors-skipped-a-vehicle-that-was-added.md) |
| W5 | After undeclared snapshots a cancelled command can run. After a restore one stays `received` | The first is impossible, argued: as in row 7, nothing shows that the disks went back. The second is no bug, argued: the vehicle forgot its result once that was saved, so `received` is all that anyone knows |
| W8 | After a restore, a vehicle that only a given-up child knew is unknown | Impossible, argued: no source has its session. `restore` says so |
| W9 | The table is short in a group that 0.1.0 restored in place, if backups are unreadable | Impossible, argued: with no readable backup the keeper cannot see the restore. Its round fails, which is shown |
| W10 | A sole survivor whose clock was slow only within a pause dates reports early | Impossible, argued: it looks like a step of the wall clock ([299](bug-299-a-sole-survivor-spread-a-slow-date.md)) |
| W11 | `made_ms` is late if a vehicle's clock starts again at each boot | Impossible, argued: no clock ran while it was off |
| W12 | `enroll` succeeds with useless credentials when it cannot see a block | Fixed: [1572](bug-1572-enroll-missed-an-unlisted-block.md). Impossible offline, argued: nothing in its reach knows. `register` then fails and names the vehicle, shown |
| W13 | Two unregistered names with one hash get one id from two offline ledgers | Fixed: [1576](bug-1576-two-ledgers-give-out-one-id.md) |
| W14 | Three confusing messages, of `send`, `restore` and `query` | Fixed: [1574](bug-1574-two-messages-misled.md). That of `restore` is no bug, argued: one table is a forecast, and the other the result |
| | **Stops and stalls** | |
| 28, H5 | A shard stops if two voters fail just as a third returns | Impossible to fix safely on five servers, shown by the quorum model: a reboot would look like a loss ([813](bug-813-two-fail-as-a-third-returns.md)) |
| 29, H7 | After a blackout, a shard waits until it can write to its store | No bug, argued: to go on would let snapshots pass unnoticed |
| 30, H6 | After reboots, a shard waits for a voter that died with the power | Impossible unless it was marked away, shown by the same model. Shown for two absent voters, and for a hung disk: the shard waits, `status` names them, and their return or removal ends it with nothing lost. For the hung disk, some of its advice wrongly blames the network |
| 31, H2 | After a squeeze on narrow uplinks, control leaders are ejected in turn | Open: [107](bug-107-three-overloads-outlast-their-causes.md) |
| 32, H1 | Acks collapse on links with a short buffer | Open: [681](bug-681-stripes-overflow-a-very-short-buffer.md) |
| 33, H3 | Large reads hold up fresh reports on narrow links | Fixed but for a link that narrows amid heavy reading, which is open: [590](bug-590-fresh-reports-wait-in-some-floods.md) |
| H4 | Syncs that vary slow a backlog down (also in 33) | Fixed, but open on a disk that is always flushing: [731](bug-731-syncs-that-vary-pass-for-lag.md) |
| 34 | One storm in 1,000 fails, and two seeds were never traced | Fixed for seed 605559: [940](bug-940-no-ack-for-9-s-after-a-storm.md). Seed 604945 is [590](bug-590-fresh-reports-wait-in-some-floods.md), shown at b816d14c: with reads stopped during its flood the worst wait is 0.2 s, and with reads but no backlog it is still 2.9 s |
| 35 | A radio with a round trip over 10 s is never acknowledged | Fixed: [847](bug-847-a-slow-radio-was-never-acknowledged.md) |
| 36 | No replica can join a shard of several million vehicles | Fixed: [1578](bug-1578-a-very-large-shard-took-no-replica.md) |
| 37, O9 | `restore` holds every disk's log in memory, and passes a region's reports through its machine | No bug, argued: it breaks no promise, and one that runs out of memory can be run again on a larger machine (P144). Its memory was not measured |
| 38 | One vehicle over its quota, or one shard down, holds up a whole bridge | No bug, argued: the guide gives the stall, and its settings for the broker lose nothing |
| 39 | `unsafe-recover` leaves a shard waiting for a server that was joining it | No bug, shown by `so_it_may_amid_moves`: it refuses, with advice that works. That gives up the joiner's copy |
| 40 | `recover` and `unsafe-recover` must sometimes be repeated | No bug for an old folder, shown by `old_folder_missed_fresh_rekeys.py`: it needs no further rekey. No bug for an heir whose disk is lost, argued: that is a new loss, which needs the root key's word. A child that `recover` leaves waiting is disclaimed, argued: it takes a thief's false split, and a repeat replaces it |
| 41 | A shard that lost all five disks takes no vehicle, and fails lists and look-ups | Fixed for lists that leave it out: [812](bug-812-a-given-up-shard-failed-every-list.md). The rest is impossible, argued: only those disks knew what followed the backup |
| 42 | A server withdraws its route in favour of a peer whose BGP session is down | Fixed: [1575](bug-1575-a-server-withdrew-for-a-peer-with-no-session.md) |
| 43 | Acks stop after a day without the control group | No bug, argued: P34 gives that limit, and vehicles keep their reports |
| 44 | Queries of the archive time out once a low disk has dropped its cache | No bug, argued: a search keeps its findings from one try to the next (`reads/findings.rs`), so a query that is repeated ends. It only costs time |
| H8, H9 | With syncs of over a second, waits reach 5 s, or 40 s after four restarts | No bug, argued: it breaks no promise, and only costs time. P303 and the limits give those waits |
| H10 | No ack for 7 to 11 s if a server stops while two followers lag on lossy links | No bug, argued: the wait is mostly the link's own rate, and nothing is lost |
| H11 | Acks stop when all shards flush together on too few cores | Open: [1960](bug-1960-flushes-crowd-out-a-loop.md) |
| H12 | A split stops its shard's reports for 14 s on a narrow link | No bug, argued: P155 allows one slow ack, and nothing is lost |
| H13 | Uploads and small answers take no credit, and can fill a link | Small answers are fixed: [1961](bug-1961-small-answers-filled-a-link.md). So are most uploads: [1963](bug-1963-an-upload-fills-a-narrow-link.md) |
| H14 | One move that is always invalid holds up all others | Disclaimed, argued: only a thief is known to cause it, and seeds and other changes go on ([710](bug-710-a-third-voter-in-a-site-wedged-the-control-group.md)) |
| H15 | Two starved voters slow a shard's backlogs, and flap in the routes | Shown in part, in one run: backlogs took 27 s against 16 s. Both servers left the routes within 4 s, and neither flapped |
| H16 | Queries are refused after a holder goes dark, or beside heavy reading | No bug, argued: reads may be refused with 503 (P183), and none is answered wrongly. At a quarter of `reading-in-the-dark`'s load none of 51,424 queries failed. Not yet tried: whether the full load breaks P80 |
| H17 | Packet loss between sites puts sound servers out of the routes | Shown: at 5% loss, `wan-loss` put one site's two servers out for 13 and 17 s, and acks went on. No bug, argued: their link was slow, which P274 does not excuse |
| H18 | A poor radio passes for a crowd, so retries wait up to 8 s | No bug, argued: it breaks no promise, and only costs time. P346 allows those retries |
| H19 | 0.1.0's firmware saves no backlog if every third packet is lost | Fixed in later firmware: [388](bug-388-a-pattern-of-losses-stopped-a-backlog.md). Shown against today's servers: 0.1.0 saved none of 60 reports, and today's `send` all. Not yet tried: a way for servers to help 0.1.0's |
| H20 | A busy shard's flushes make a server refuse a quiet shard's backlogs | Fixed: [1962](bug-1962-a-busy-shard-shut-out-a-quiet-ones-backlog.md) |
| H21 | A lost history's disk stops a group that 0.1.0 restored in place by a wrong clock | Shown with `--trust-clock` on a wrong clock, without which that restore is refused. The restored servers stop. With the right disk back they start with every report. Not yet tried: a fix, and a wrongly dated `root roll` |
| | **Leaks, thieves and erasures** | |
| 45, S1, S2 | Erased bytes outlast a purge in a repair's file or a damaged log | Fixed: [792](bug-792-a-late-repair-outlasts-a-purge.md), [794](bug-794-a-former-holder-keeps-a-damaged-log.md) |
| 46, 47 | A plain `erase` forgets former stores, and a store that is used again is not purged | Fixed: [893](bug-893-erasures-forgot-stores-that-were-left.md) |
| 48, S5 | A very late upload brings erased reports back, in a store with no multipart uploads | Impossible, argued: no request there can be made to fail ([62](bug-062-unfinished-uploads-outlasted-a-purge.md)) |
| S7 | A repeated erasure takes the wrong reports from a lost history whose clocks were wrong (also in 48) | Impossible, argued: a lost history's object gives only each report's number and time, so nothing else says whether it came before the erasure. It takes two lost histories and a wrong clock |
| 49, S12 | A server that is cut off obeys a revoked credential, and its removals spread | Fixed for removals in one site that is cut off, and at a draining server: [1422](bug-1422-a-revoked-admin-removes-a-draining-server.md). Open for two sites: [831](bug-831-a-revoked-admin-removed-a-server.md). Other calls, and a stolen `revocations.json`, are disclaimed |
| 50 | A command with an old `revoked.txt` believes a stolen server | Disclaimed. Offline enrolment with an ended handshake key is no bug, shown: the vehicle takes the new key and reports. Until then it is like any that was parked through the rekey |
| 51, S18 | Reports are plain on disk, seeds linger in log files, and a router's address can be forged | Disclaimed |
| 52 | An unsafe recovery undoes recent revocations and erasures | Fixed with an archive: [880](bug-880-an-unsafe-recovery-returned-to-a-store-that-was-left.md) to [884](bug-884-an-unsafe-recovery-revived-a-credential.md), [1341](bug-1341-a-wiped-store-ended-a-recoverys-wait.md), [1345](bug-1345-a-recovery-ignored-an-unnoted-move.md), [1347](bug-1347-a-roll-before-a-recovery-revived-a-credential.md). Fixed too after a roll and a missed move: [1465](bug-1465-a-roll-still-revives-a-credential.md). Impossible with no archive, argued: only the lost disks knew |
| 53 | The record of admins' calls is dropped if the reader of standard error stalls | No bug, shown by `log_reader_stops.py`: as P264 says, 8,192 lines wait, and any more are counted. To wait for the reader was [408](bug-408-a-stalled-log-reader-hung-a-server.md) |
| S4 | `erase --now` misses a store that only a lost history used | Fixed: [891](bug-891-a-restore-forgot-a-store-that-was-left.md), [1240](bug-1240-a-recovery-forgot-a-store-that-was-left.md), [1349](bug-1349-a-restore-forgot-unlisted-stores.md). A thief can still shorten the list of stores |
| S6 | The API's purge says "done" though a holder that left and returned has the bytes | No bug, argued: the API says what a purge speaks for, and `erase --now` covers the rest ([704](bug-704-the-judge-of-purges-misses-a-return.md)). The simulation shows that it happens |
| S8 | A stolen admin or server can destroy reports and turn the archive off | Disclaimed. Shown with a folder: a restore from an earlier copy of the store, with `--trust-earlier-backups`, gives erased reports back. Not yet tried: making that copy from a real bucket's versions |
| S9 | A stolen leader names false versions, which `erase --now` destroys with the operator's key | Disclaimed, and the threat model now names it. Impossible while erasures need no root key, argued: the thief could order real ones that doom the same versions |
| S10 | A stolen server can forge traffic, spoil copies and stop a log | Disclaimed |
| S11 | A restore believes a thief's backup, if all else that it has is from before the cure | Impossible, argued: nothing shows the cure ([128](bug-128-stolen-backup-key-outlives-the-cure.md)) |
| S13 | A revoked sender's key still commands vehicles through a stolen server | Disclaimed |
| S14 | `revoke --unregistered` does not block a name whose id is not its first choice | Fixed: [1571](bug-1571-a-block-missed-a-later-choice-of-id.md) |
| S15 | `root roll` drops what was signed after its survey | Fixed but for the time of one call, which is open: [820](bug-820-a-roll-believed-one-stale-server.md). Fixed for `recover`: [1982](bug-1982-recover-drops-a-server-added-meanwhile.md) |
| S16 | A resumed process, or three disks that go back, leave a small chance of a repeated nonce | Impossible, argued: a nonce has room for only 24 random bits ([386](bug-386-a-resumed-process-sealed-with-the-same-nonces.md)) |
| S17 | A credential that is revoked on unmarked snapshots can be revoked in the real group too | Impossible, argued: the bytes are those of a real revocation ([322](bug-322-a-rehearsals-revocations-can-be-passed-on.md)) |
| S19 | Two advisories on dependencies are ignored, and their check has met only a mock | No bug, argued: `protobuf` parses only what this server wrote in its own log, and the other advisory names no flaw. Not yet tried: the real database of advisories, which was out of reach |
| | **Upgrades and smaller traps** | |
| 54 | Upgraded servers from the example plan do not hear the anycast address | No bug of the upgrade, argued: they listen where they are told to, as under 0.1.0, and know of no anycast address until `init --update` |
| 55 | A vehicle that goes back to 0.1.0 cannot read its outbox | Fixed: [1577](bug-1577-the-first-release-drops-dated-reports.md) |
| 56 | A server goes back as the upgrade is finalised, or is upgraded amid a restore in place | Fixed for the first, which is now replaced: [1201](bug-1201-an-outdated-server-was-never-replaced.md). The second is no bug, shown by `unfinished_restore_in_place.py`: the server refuses, and names a way on that gives back every report |
| 57 | Finalising moves two replicas in five unasked | No bug, argued: P446 says so, and replicas move while reports go on (P400) |
| 59 | A retry of `enroll --replace` ends the key that the first try wrote | Fixed: [832](bug-832-a-repeated-replacement-ended-a-fitted-key.md) |
| 60 | An old `authority/` gives a name two sessions, and `revoke` then fails | Fixed: [833](bug-833-revoke-failed-for-a-name-with-two-sessions.md). Fixed for `register` with an old `vehicles.csv`: [1573](bug-1573-register-failed-after-a-new-key.md) |
| 61 | Retention is off after a restore, and a forgotten rehearsal holds up purges | No bug, argued: `status` or the command names the wait, and nothing is lost |
| 62 | Each failover gives a vehicle a new allowance beyond its quota | No bug, argued: the guide says so, nothing is lost, and no vehicle can cause a failover |
| | **Other promises** | |
| O1 | Today's code has not run as 480 servers | Not yet tried, so P12 is unchecked. It needs many machines |
| O2, O3 | Aims for latency and cost are missed | No bug, argued: aims are not promises, and the guide gives the misses. P184, the figures themselves, is unchecked |
| O4 | A restore gives numbers out again, and an archived report is only in the store | Numbers: impossible, argued, since no source knows of them. So P4 holds only within a history. The store: no bug, argued, since P2 is about the moment of the ack, and an operator chooses to archive |
| O5 | An old key outlives its 10 s if all clocks run slow, and a shard with no quorum holds up `rekey` | The first breaks P8 and is impossible, argued: if every clock is slow, no server can know that 10 s have passed. The second is no bug, argued: `rekey` must not return before every shard has the new key (P41) |
| O6 | Nothing has met Apache Kafka, Amazon's S3, systemd or a real flash chip | Not yet tried, so P100, P68 and the archive's and the units' promises are checked only against stand-ins |
| O7 | Some open bugs have no test | Fixed: [781](bug-781-status-missed-refusals-across-an-election.md), [793](bug-793-a-restore-from-a-store-that-lost-objects.md), [794](bug-794-a-former-holder-keeps-a-damaged-log.md), [795](bug-795-a-backup-names-an-object-that-the-store-lacks.md), [1220](bug-1220-a-restore-lost-a-damaged-objects-sound-pages.md) and [603](bug-603-a-later-disk-costs-the-last-entry.md) each have one |
| O8 | A slow server's trial adds traffic, which no remedy should | No bug, argued: that is a rule of the design, and no promise |
| O10 | Aims for the radio are missed. The bridge has no TLS, and is slow to start for a large fleet | No bug, argued: aims are not promises, and the bridge refuses a remote broker unless it is told to allow plain text (P373) |
| O11 | Nineteen promises have not been checked from outside | No bug in itself. [The audit](../testing/audit/promises.md) says which still have only the project's own tests |
| | **Failures that were never explained** | |
| U1 | Three slices of a run were told that a range of nonces was granted twice | No bug in the servers, shown: [the judge raises that alarm on a sound slice](nonces-in-one-slice.md). The first run's records are gone |
| U2 | A restore's case lost its last report once in 17 runs | It did not recur in 36 runs under load. Its cause is unknown |
| U3 | A backlog stayed at its floor for 34 s | It did not recur. At 8,000 reports a second, backlogs took 20 s beside a starved server, against 16 s. In simulation they cleared 7 s after two voters had been starved for 34 s. Not yet tried: the first run's size, which needs many machines |
| U4, U7 | Fresh reports waited 0.5 to 2.1 s beside dead or starved servers | The first did not recur: with two sites dead and a server starved, no second's p99 after the failover passed 420 ms. The second is fixed: [1981](bug-1981-backlogs-swamp-a-dead-servers-sibling.md) |
| U5 | One slow disk began a minute of stalled leaders | It did not recur. At half of `slow-disk`'s load the worst second was 173 ms. In a simulated group near its capacity waits reached 7.5 s, but no other server left the routes, and they ended within 6 s of its vehicles' return. Not yet tried: the first run's size |
| U6 | A rolling upgrade's worst second was 2.4 s | It did not recur from 0.2.0 at 9,400 reports a second: the worst second was 112 ms. Not yet tried: the full load |
| U8 | A round of 1 kB reports went from under 4 s to 7.5 s | Open: [1560](bug-1560-tiny-flushes-slow-a-round-of-long-reports.md) |
| U9 | `autosplit` failed to split in several audits | Open: [1561](bug-1561-an-even-load-may-split-nothing.md) |
| U10 | Killing a third voter amid a move stopped the control group | No bug, argued: amid a move, both sets of voters need a quorum |
| U11 | Surges keep their bounds only on the seeds that a threshold was tuned on | Open: [1282](bug-1282-some-surges-clear-late.md) |
| U12 | A server that had been paused was judged slow for 13 to 47 s | It did not recur: after ten pauses of 4 s, no server was judged slow |
| U13 | A vehicle waited 23 s with two servers dead, and an urgent report 4.7 s | Neither recurred. Through five kills of two servers the longest wait was 1.8 s, and that of 461 urgent reports 1.2 s |
| U14 | A server exited when its open files were cut to 80. Another went on refusing queries | No bug found for the first, shown with 80 and 20 files: it left service and rejoined. The second did not recur after restarts with 45 shards, but no server was seen to lead more than 18 |
| U15 | Copies that begin behind a queue hold a follower back for 30 s | It did not recur in one run of `wan-rebuild`: the server was back in the routes in 6 s, and the worst second after that was 422 ms |
| U16 | Stripes began with no loss, on a machine that was out of cores | Not yet tried. By itself it only costs time, argued |
