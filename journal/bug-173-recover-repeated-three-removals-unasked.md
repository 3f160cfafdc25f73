# Bug 173: `recover` repeated three removals without asking

Status: fixed.

Found by review of the commands that use the root key.

A folder had three of a log's servers as removed, and the group had them in service, as it does once `--reinstate` has been given from another copy. `rekey --fresh` refuses that. `recover` removed all three, and so stopped the log.

It asked only about the servers that were named as stolen. It now also counts those that the folder or a `--plan` has as removed and the group does not, and names `--reinstate`.

`recover_asks_before_it_repeats_three_removals_that_the_group_does_not_have`, in `tests/processes/stale_folders.rs`, shows it.
