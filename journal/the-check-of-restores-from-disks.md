# The check of restores from disks

[Every restore now founds a new group](every-restore-a-new-group.md), and flushes, sessions, reads, batching and flow control changed with it. This check was made by someone who wrote none of that.
It used a release build of 0fdf40de, with every server its own process, on 32 shared cores at load averages of 85 to 170. [The list of promises](../testing/audit/promises.md) has the result for each.

## Following the guide

A group of six servers in three sites was restored by `docs/disaster-recovery.md`, from snapshots and a later archive. It had a credential of most roles, commands in several states, and a workshop's replacement.
The checker had read the restore's code first, and so was not a perfect stranger. The restore worked, but these steps failed:

| Step | What happened | Outcome |
|---|---|---|
| 3 | In a trial of its own, with the disks mounted read-only, half of the reports were lost and a revoked vehicle was served, with only a warning | [Bug 600](bug-600-a-restore-passed-over-what-it-could-not-read.md), fixed. Its author had found the same just before |
| 4 | After an interruption, a run with a new `--dir` left a half-made group in the store, and `erase --now` waited for it | The guide says so |
| 8 | The old `reader/` was refused, even with the new `group.id` | The guide says so |
| 8 | Nothing said that pending commands are held | The guide says so |
| 8 | The feed of commands took an old cursor, and never said that a cancelled command was held again | Bug 601, fixed |
| 8 | An admin could not release a command by its `--key`, since the new folder has no sender | The error now says to give `--id` |

The scripts of bugs 600 and 601 held on development builds with the fixes.

## Random restores

`restore_from_a_random_mix.py` has five servers live through a dozen random steps: compactions, splits, erasures, revocations, new keys, a new site, blackouts, emptied and absent servers, and fresh rekeys.
It copies the disks now and then, and restores from a random mix of those copies, with or without an archive. Every query, by number and by date, every export and the feed are compared with what the old group gave.

| Seeds | Result |
|---|---|
| 1 to 25, of which 5 had disks of 0.1.0, and 8 were restored twice | No wrong answer, and no ending undone. Seed 11 lost six reports that three disks had, which is [bug 603](bug-603-a-later-disk-costs-the-last-entry.md) |
| 10, 17, 20 and 24 again, whose new folders had still held erased bytes | `erase --now` left none of the van that it was run for. The script has had that step since |
| 31 to 39, with an authority's folder from before all the steps | Eight held, two after following the advice to give `--plan`. In seed 32 the vans of a site that no source knew could not report. The guide says so, and the script now allows it |

These were tried once or twice each:

| Case | Result |
|---|---|
| Times of making, from three disks | The same as before |
| Copies from before reports expired | None came back |
| The disks of three servers that an unsafe recovery gave up, with and without the survivors' | Only the later history was given, and the lost dates were refused |
| Both histories' disks of a group that 0.1.0 restored in place | The same |
| One disk with a split's children and not their parent | Reads were refused |
| A restore that was killed and run again, and then `erase --now` | No byte was left |
| A lost store, and older disks that still had its reports | They were given up, which is [bug 602](bug-602-a-restore-ignores-older-pieces.md) |

No restore here had an S3 store, a rolled root, more than a dozen servers, or more than a few megabytes.

## The recorder

Each run had 30 s of faults in its first spell, and `--patience 4`, so nothing expired. The six had 298,000 acks that saved reports, and 100,000 queries.

| Seed | Options | Result |
|---|---|---|
| 60101 | `--upgrade --restore disks` | Held, as below |
| 60102 | `--restore disks --also harry links` | Held, as below |
| 60103 | `--restore disks --also move aimed` | Held, as below |
| 60104 | `--restore archive --also blackouts stale maintenance` | Held |
| 60105 | `--also local disks wake unsafe` | Held |
| 60106 | `--restore disks --also region clocks` | Held |

The judge of 0fdf40de failed the first three, on one rule: it took every report that a restore kept to be from before the copy, though the archive now gives later ones. Its author had already dropped that rule, in 7abace91.
That is right, and stricter, since those reports are now held to their real acks. The same three records were judged again, and not run again. The judge rejected every doctored record.

Seed 60107, with `--restore disks`, the usual patience and a retention of 10 s for part of the run, held too.

### After the last fixes

These ran on a development build of 62573dd4, and all held:

- The recorder with seed 60108 (`--restore disks --also harry`) and seed 60109 (`--also links aimed blackouts`), in 41,000 acks that saved reports. Neither had an upgrade.
- Random restores with seeds 40 and 41.
- The scripts of bugs 600 and 601.

## The tests that were changed

This is a reading of the changes since d9fcd7c4. Only one test was run with its fault planted: `cold_copy_forgets_a_new_sites_revocations.py` still fails if the van is not revoked.

| Change | As strict? | What is no longer covered |
|---|---|---|
| 58 scripts now have 0.1.0 restore in place | For groups that 0.1.0 restored | They say nothing of today's restore. Its dealings with the table, with purges and with lost sites have far less cover than the old one's had |
| 29 scripts ported to `restore --disk` | Yes. Two, and one test in `processes/restore.rs`, allow a refusal where the store has counted a lost report, which is the new rule | |
| The tests of rehearsals and restores in place that were removed | Their subject has gone | An unsafe recovery in a rehearsal. `folder_matrix` no longer restores from each kind of stale folder, which the random restores' `stale` only partly makes up for |
| The recorder's `--restore disks` | For what is read afterwards | No group is started on copies (P152), no group is restored twice, and no server fails during a restore |
| `a_server_that_is_late_because_it_is_busy_...` now expects the lead to move | Yes, for the new rule. Routes are checked as before, and elections are counted exactly | One server that is busy only briefly, or not late, keeping its lead. Where all are swamped, the delay is 100 ms and not 200 |
| `Fault::Busy` also delays input by 90 ms | The assertions are the same | A busy loop whose input does not wait. The unit tests of the old limit on queries went with it |
| `answers_to_a_burst` | **No** | A cold leader has 300 ms and not 200. That is a real cost of credit |
| `followers_that_are_full_of_flushes_...` | For its bug, by its author's planting, but **no** otherwise | A round has no limit, where it had 4 s. Nobody found which change slowed it |
| The storms' flood no longer waits for the group to be whole | **No** | That servers return to the routes after a flood, even once the links are wide again. The flood is new, and this is bug 107 |
| Nor does the flood judge `status` | **No** | That `healthy` is true during a flood. In seed 311 it was said while a backlog was being refused, which `status` tells of 3 s late |
| `leadership_stays_put_when_all_five_stall_alike` waits 1 s after a mend | Yes. The disk was never mended in effect | |
| `silent_sessions_make_a_shard_flush_...` | Yes. The old limits run on version 1, and version 2 has its own | |
| The simulation's `find_in_archive` | Yes. A damaged object is judged by the part that its name fingerprints, and otherwise as before | |
| `every_route_is_closed_...` | Yes. It lists one POST for readers, which only looks | |
| `history_given_up_though_put_back.py`, `latest.rs` and the test of bug 391 | Yes. Only set-up changed, and the first now compares names | |
| The budgets of `cost.rs` | Tighter, but idle turns are 1 to 2% higher | |
| The firmware's road test | **No**, on purpose | It allows 24 KiB of RAM, and not 16. The older tests of delivery from flash run without packing |
| The drill's judge follows urgent reports | Yes for the others | It takes the vehicle's word for an urgent report's place, and ignores `made_ms` |
