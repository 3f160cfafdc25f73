# Bug 36: five commands had no way on

Status: fixed. Found by the review of 7bb62ac.

Each was met by hand. Their tests are in `tests/processes/stale_folders.rs`.

**Two `add`s at once both wrote a folder for one id.** The one that the group refuses now deletes its folder, and neither says to start the server before it is admitted: `the_loser_of_two_adds_at_once_leaves_no_key_for_the_winners_id`.

**`remove` before `bootstrap` waited for ever** for a repair that no log could make. It now returns: `a_server_that_will_never_run_is_removed_before_the_bootstrap`.

**A missing `restored/` could not be copied in later,** since only an empty data directory took it. Now any that has no checkpoint does, and `bootstrap` says so: `a_restored_server_that_was_started_without_its_first_checkpoints_takes_them_later`.

**`restore --in-place` got 403 if the admin's key was later than the copy.** It now publishes that one record first: `a_copy_is_restored_though_its_servers_and_its_admin_have_been_replaced_since`.

**A roll failed if the root's thief had replaced the admin's or the servers' keys.** Its error now says to issue an admin under a new name, and `--stolen` gives the rollover to each server directly, since they no longer hear each other:
`a_roll_takes_the_group_back_from_a_thief_who_has_replaced_every_key`.
