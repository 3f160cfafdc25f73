# Tests, once no group runs on versions 1 and 2

Today's servers no longer serve on group versions 1 and 2, nor beside the servers and command lines of 0.1.0 and 0.2.0. About 130 cases did one of those, most of them only to set something up.

## How a case now gets its old data

| Option | For | Against |
|---|---|---|
| Checked-in disks for each case | No old build | About 90 tarballs, with fixed addresses, so those cases could not run at once. Many use a mock bucket, or keys that the script makes. Not built |
| Today's `restore` in every case | Simplest | It founds a new group. The code that serves a group which 0.1.0 restored in place would lose its tests |
| The old release alone stores the data, and the group is migrated | One change in the rig. Each case also tests the migration | CI still builds the old releases |

The third won. `Group.migrate` stops the servers, starts today's, finalises, and declares the earlier places wiped, as the guide says.
Under `restores_in_place`, 0.1.0 runs everything until its restore has succeeded, and the rig then migrates. Of the 55 cases with one such restore, 50 held with no change to their scripts.

**The other five showed a bug.** Their copies are from before `archive set`, and 0.1.0's restore says to set that store again. After finalising, `archive set` refused it as the store of a group that had been bootstrapped twice.
The cases had never finalised, so the check had never run. It now passes over a group that was restored in place. They are `store_set_after_a_restore_is_never_purged.py` (both), `no_root_takes_a_lost_sites_erasure.py` (both) and `erasure_is_forgotten_when_its_site_is_added_again.py unset`.

The cases also got stricter in one way. The rig used to run 0.1.0's `erase --now` when today's asked for finalising. Today's must now succeed.

**What no case checks any more** is that 0.1.0's `restore` reads what today's servers wrote, and how today's servers behave on version 1 before that restore. Neither can happen.

## Cases with `restores_in_place` whose scripts changed

All are in `histories/`. Where the script has today's code act between two restores, the second is now today's `restore` from the same copies. A query after that gives `--skip-lost`, and must still give exactly the same reports.

| Script | Change |
|---|---|
| `emptied_server_carries_a_lost_layout`, `two_histories_share_a_series`, `restore_drops_a_lost_sites_erasures again` | 0.1.0 makes both restores, since the subject is today's servers among the histories that those leave. In the last, 0.1.0 also makes the erasure between them. `van_of_a_lost_site_cannot_be_erased` has today's make the same one |
| `erasure_between_restores` | `too-low`: today's erases, and makes the second restore. `too-high`: 0.1.0 makes all three. A first try with today's for the last gave 0 of 30 reports: it follows the store's later history and says so, which is another situation |
| `second_restore_erases_too_much`, `second_restore_undoes_erasure`, `second_restore_undoes_a_revocation`, `restore_leaves_a_store_without_a_note` | The second restore is today's |
| `purge_between_two_cold_copies`, `purge_deletes_a_kept_copy_that_it_misreads` | Today's servers purge, and the second restore is today's. The backups are deleted first. With them it followed the later history, and did not need the objects that the purge must keep |
| `restore_in_place_believes_a_wrong_clock` | 0.1.0 makes both restores. Its last step is gone, which checked only 0.1.0's `--trust-clock` |
| `forged_claim_stops_the_archive` | The group is migrated before its servers meet the claim. Today's `restore` must refuse the note, where 0.1.0's had to |
| `enroll_after_an_abandoned_restore` | The latest disks are migrated |
| `rehearsals_disk_stops_the_running_group` | The real group is migrated. The spare machine runs from the rehearsal's folder, since 0.1.0 cannot read a finalised one |
| `lost_historys_rank_hides_the_backups` | One step of the set-up is gone: 0.1.0's restore was refused because of a backup that today's servers had made on version 1 |
| `van_of_a_lost_history_cannot_be_erased` | `finalised` is deleted, since every variant now is |

## Other cases

| Script | Change |
|---|---|
| `released/disks_open`, `archive_opens` | c0e8f559 has a tarball too. The two earlier ones are migrated before they are read. The sink that made its offsets was built from later sources, which differ in `sinks/kafka` only by their version number |
| `released/finalising_ends_the_way_back` | It rolls from 0.3.0. With an argument, that group was itself upgraded from 0.1.0 or 0.2.0 |
| `released/erase_now_across_an_upgrade` | 0.1.0 moves the store. The refusals before finalising are gone with that mode. The group with no store is now the variant `bare` |
| `released/former_disk_before_finalising` | The disk is left under 0.2.0. The refusal before finalising is gone |
| `released/old_erase_leaves_results` | 0.2.0's `erase` on today's servers is gone. The rest is `mailboxes/second_erasure_takes_a_result`. The simulation still tests an erasure with no date |
| `released/one_new_credential_stops_every_old_reader` | Its three cases, of which one was open, were about 0.1.0's command line. `previous_readers_go_on` holds 0.3.0's to the same, with every role and a zone. Bug 834 leaves the known issues |
| `released/old_ranks_count` | The latest disks are migrated and must serve. Then the snapshots are, from the earlier folder, and must not |
| `released/snapshots_of_an_ended_history` | Both variants are finalised. So are the snapshots, which are idle until then. `backups` deletes the footprints, where before the group had left none |
| `released/unfinished_restore_in_place` | Gone are 0.1.0's command on today's servers, and today's `rekey` and `recover` on 0.1.0's. Today's servers must still refuse the disks, and `restore` must give every report |
| `released/restore_soon_after_finalising_forgets_a_left_store` | It waits for backups in a later format. It used to wait for any, once today's servers had gone quiet on version 2 |
| `released/old_plan_is_deaf` | 0.1.0 runs its own group until the restore |
| `released/outbox_goes_back`, `times_go_back` | The group is migrated, and only the vehicle goes back. The first has a variant for 0.3.0 |
| `released/old_vehicles_go_on` | It runs for each of the three releases |
| `released/restore_forgets_stores_left_on_version_1`, `versions_outlast_an_old_purge`, `gateways/part_from_before_the_upgrade`, `mailboxes/forgotten_before_the_upgrade` | The upgrade is a migration |
| `answers/every_call_in_a_bad_state unfinalised`, `commands/recover_drops_a_server_added_meanwhile released` | Moved to 0.3.0 |
| `sources/held_report_that_was_given_up --unfinalised`, `gateways/saved_part_is_refused_after_a_replacement unfinalised` | Moved to 0.3.0. Both were open on version 2, and hold on version 3. The second has a new open variant, `doubted`, for what is left of its bug |
| The recorder's `--upgrade` | It rolls from 0.3.0, with commands, limited readers and statuses recorded throughout. With `0.1.0`, that release founds the group. Exports use the operator's release |
| Spot checks P226, P233 and P237 | The group is migrated. That today's servers drop packed and aged packets on version 1 is no longer checked, since they drop everything there |

`released/mailboxes_open` is new, since no tarball has commands. `released/migration` tries to roll from 0.1.0 and 0.2.0.
`released/archive_opens` now lists the table's files with a Delta reader. Its own listing took a second `add` of a file for a removal.

Cases in which an old release alone stores what today's `restore` reads are as they were, and so are those with old vehicles.

## The check by someone else

The diffs of the tests were read, and not the tables above. These assertions about today's code had been lost, and are back.

| Lost | Now |
|---|---|
| That a query is not refused after a second restore. Five scripts had gained `--skip-lost` | None needed it for a query, so it is gone |
| That the feed skips nothing after `purge_between_two_cold_copies` | It needs the flag for the restore's own span. It must give exactly the kept reports, and skip nothing earlier but the erased van's. Those are called lost since the deleted backups alone knew of the erasure |
| That an erasure takes none of 30 later reports, with today's code in the last step | `erasure_between_restores too-high written`: today's restore must write all 30 to its file |
| That the later copy's erased reports do not come back, in `too-low` and `second_restore_undoes_erasure`. Today's restore follows the store's history, so their queries could not fail | Its left-behind file must have none of them |
| That an erasure which today's servers make for a lost site is repeated in a store that they then move to | `restore_drops_a_lost_sites_erasures moved` |
| The 409 for an erasure with no date that would leave a result. It went with 0.2.0's command, though any caller of the API can get it | `mailboxes/second_erasure_takes_a_result` |
| Bug 455, from a child that has no spans to the refused query | `released/lost_span_outlives_old_splits`, on disks that 0.1.0 recovered and split. A first version passed with the rule taken out, since its van had reported again. With a parked one it failed anyway, which was [bug 3170](bug-3170-an-old-child-asked-no-parent.md) |
| That a running follower survives new records. Its wait had become one for a status | It must give a report that comes after them |
| That a new feature of tickets waits for the finalisation | A spot check of P233, from version 3 |

Deleting the backups is right in the two cases that do it, since their subject is the objects that a copy lists.
That today's servers act between two restores in place cannot be tested any more, and cannot happen.
`Rollback::Shut`, and the question that cures ask for it, lost their test. Only a server of 0.1.0 gives that sign, so they can be deleted.

Verdict: with these, no assertion about code that can still run is known to be lost.
