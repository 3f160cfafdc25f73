# One release back, and a migration for the rest

## The problem

Release 0.3.0 ran beside 0.1.0 and 0.2.0. Most comparisons of the group version existed only for that, and so did a family of bugs
(834, and parts of 603, 806, 1344, 1766 and 2248), in which an unfinalised group served with a fix switched off.
Meanwhile fixes made after 0.3.0 had changed formats inside version 3, so a real 0.3.0 server would have misread them.

## What moved to version 4

The changes were found by reading the whole difference from `c0e8f559`. Golden bytes made by that commit's code now hold the types.

| Change | How it moved |
|---|---|
| `Letter::first_fed` and `is_offer_presumed`, `Ledger::new_keys`, `Cursor::reading`, and their variants | Marked `since_v4`, and gated |
| `Stop::is_marked` | Its default had to mean "marked", as every stop of 0.3.0 is. It is now `is_unmarked` |
| `Forgetting::first`, and the pair in `MissResult` | An optional field, whose absence means the result's own number. `MissResult` had been retyped |
| `SpentIds::unlisted_until` | Applying any `Spend` had set it, so a log of version 3 would have replayed to a state of version 4. The new change `NoteUnlisted` sets it |
| `Step::Overtake` of a held letter | It has no mark, and 0.3.0 applies it as nothing. On version 3 a leader drafts `End` instead |
| Measuring old blackouts at `Upgrade` | It has no mark either. It now happens on reaching version 4, and not 3 |
| `Asked::WITHOUT_A_CUT`, `Erasure::NO_MAIL_ANEW` | Special values of old fields, which 0.3.0 takes for dates. Both are gated |
| The ticket's feature `04`, `Recover::surveyed`, `RecallKeys` | Gated on version 4 |

These did not move, since 0.3.0 already understands them: a child's `AskForLostParts`, nonces from children, reserved prefixes, and the receipt's digest, which it passes over.

A mailbox that forgot a letter on version 2, and then spent an id on version 3, cannot tell the two apart. It answers a cancel as 0.3.0 did, which is [bug 3132](bug-3132-a-cancel-succeeded-after-two-upgrades.md).

## The migration

| Option | Why not |
|---|---|
| Refuse to start, and name the way through 0.3.0 | It is the least code, but this release could then not open what the old ones stored |
| A tool that rewrites each disk offline | It needs the root key, or a signed file, on every machine. It must also raise each log's version outside Raft, and an empty disk with an old founding file needs a path anyway |
| Let the group elect leaders, but refuse vehicles | Leaders would write entries, so every gate would stay |
| **Servers idle until a finalised directory reaches them** | Chosen |

A finalisation already spreads without a quorum, and each leader already drafts `Upgrade` before anything else. So the migration is one check at the end of a turn, one on a frame and one on a request.
To the logs it is a pause just after a start, and then a blackout.

- An idle server's frames are in version 3, which no old server can read. It takes only directories from anyone. So it never votes beside an old server.
- It stays idle until its disk is marked. A copied or empty disk may not save a directory before it knows the time, so that one goes on without the mark, as it always has.
- `status` gives only the steps. Its usual advice for logs with no leader is an unsafe recovery.
- The refusal is transient, since a server on an old disk in a finalised group gives it for a moment.
- `remove` needs the control group, so one lost server would have blocked the migration for good. Hence `--without`.

`archive/ranks.rs` was expected to go, and stays. A group from 0.1.0 has no footprints, and its migration is a blackout, so ranks are all that shows its disks to be old copies.
The comparisons in `shard/losses.rs` stay too. They look at the applied state, which is on version 1 while a child imports.

## What the simulation covers

It has no code that runs version 1 or 2, so it cannot fill such disks. Its storms found a group on those versions, cut power before and during the finalisation, and go on as usual.
They check that no log is written and nothing acknowledged meanwhile. `released/migration.py` and `released/disks_open.py` migrate disks that the real releases filled.

Two failures were the simulation's. Its servers of "the previous release" accepted a finalisation, which the real ones cannot parse.
And a bootstrap names processes, so it has to follow the power cuts. One was the product's: a group of only empty servers refused a finalisation as not current, though that carries the root's own signature.

## Tests that were deleted

| Test | Why |
|---|---|
| `maintenance::until_an_upgrade_is_finalised_they_wait_for_the_absent_server` | Version 1 had no marks for absent servers |
| `checkpoints::until_an_upgrade_is_finalised_one_file_has_every_session` | Nothing writes for version 1. Such files are still read in `released/disks_open.py` |
| `known_issue_603_one_snapshot_from_before_the_upgrade_gives_its_last_batch` | It needed a live group on version 1. It now runs on version 3 as an ordinary test. A snapshot of version 1 still has that loss, which the restore names |

## Tests that lost the part about a deleted mode

| Test | The part that went |
|---|---|
| `copies::a_long_checkpoint_is_fetched_in_parts` | That version 1 sends it whole |
| `mesh::a_peer_that_will_not_have_stripes_loses_no_frame` | That version 1 dials none |
| `patches::old_seeds_are_not_kept` | That version 1 asks for no patch |
| `spreads::a_group_that_began_in_the_five_nearest_sites_spreads_out` | That nothing moves while 0.1.0 may plan |
| `history::silent_sessions_do_not_make_a_shard_flush_less_often` | That version 1 flushes half as often. `memtable`'s own test still holds that rule for sessions that change |
| `witnesses::a_witness_whose_process_has_restarted_three_times_loses_no_entry` | Its run without pledges |
| `upgrades::a_revocation_is_confirmed_...`, `a_vehicle_gives_ages_...` | The refusal, and the lack of ages, on version 1. Both now expect success on either side of the finalisation |

## Tests that changed their set-up

| Test | Now |
|---|---|
| The rest of `upgrades`, `rivals::a_group_that_wakes_...`, the storms' rolls, and the unit tests that use `of_the_previous_release` | They begin on version 3 |
| `cost::so_does_one_before_an_upgrade_is_finalised` | On version 3, with the lower budgets of version 4 |
| `lost_spans::a_span_that_an_unsafe_recovery_lost_outlives_splits_before_the_upgrade` | On version 3, where a child is handed the spans. A unit test in `unknown.rs` holds the rule for children of version 1 |
| `zones::a_migrated_group_moves_nothing_...` | It is founded on version 1, and migrated |
| `witnesses::without_a_pledge_...`, `nor_is_one_that_the_log_has_marked` | The request for a pledge is lost, where it was not sent |
| `scopes::the_previous_release_refuses_every_limited_certificate_and_new_role` | It expects the new refusal's words |

## The check by someone else

**Tests.** Two of the parts that went were about today's code, and are back.

- `history::many_sessions_that_report_make_a_shard_flush_less_often`. The unit test holds only the sum, and not that a leader logs it and flushes by it. On seven seeds 100 sessions made 33% to 42% of the flushes that 20 did, and with the rule taken out 79%.
- The witness's run with no pledge, whose request is now lost. It shows that the stale log would be elected, so that the other run proves something.

Bug 455's story is back as [a case with real disks](tests-without-old-servers.md#the-check-by-someone-else). The idle second before a finalisation now has version 3's three budgets, of which the last is higher than version 1's.
The simulation migrates only empty groups. `released/migration.py` migrates a full one while a van reports, one server is lost and another is killed. No random faults meet a migration of full disks.

**Version 3.** The whole difference from `c0e8f559` was read again after the later fixes, for what a server on version 3 sends, stores or applies. Nothing was found. These looked likeliest:

| Change | Why version 3 is the same |
|---|---|
| `Step::Overtake` ends a held letter | Either release drafts it there only for a letter that has just been queued |
| `Forgetting::stand_for` | It is given only lower numbers, unless one has a `first` already |
| Stops make room in another order | None is unmarked |
| `Tenure` | `Chosen` has the bits of the old mark, and no other is seated |
| `PartOutcome::Doubtful` in `new_reports`, which has no gate | It needs an issued number or a shared position, and both are gated |
| `Asked::dated` | It is set only on version 4, and taken off a repeat and a voucher |
| `Health::NotFinalised` | An idle server sends no health to a peer |

**The status of a finalised group.** Release 0.3.0 cannot read its `group_version`, so its `status` and `vehicle` fail, and so does each operator's command that asks for one.
To give 3 there would be code only for old programs. It would also let an old `recover` or `unsafe-recover` plan from a directory that it reads only in part. So the changelog gives the step, and `released/previous_readers_go_on.py` holds it.
