# Bug 1240: an unsafe recovery forgot a store that was left

Status: fixed from group version 3. Known from reading, and shown in simulation.

The list of stores that the group has left is in the directory, and went back with it in an unsafe recovery. `erase --now` would then succeed while such a store had the reports.

Backups have that list, so a shard now has the control group take it on, as it does blocked names. A stolen server could name any store, so no more are taken once 64 are listed.

The test is `endings::a_store_that_only_the_lost_servers_knew_to_be_left_is_still_a_leftover`.
