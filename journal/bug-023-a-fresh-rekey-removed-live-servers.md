# Bug 23: `rekey --fresh` removed three live servers

Status: fixed. Found by the review of 7bb62ac.

The folder caught up with the group while three `add`s were unfinished. The next `rekey --fresh` removed those servers, and every shard stopped.

The plan marked each id that it skipped as retired, and a fresh rekey repeats the plan's removals with no check.

A skipped id is now `unknown`, and is filled in once the group lists it. A fresh rekey also refuses removals that would take a log to three (`survey.rs`), which covers plans that were written before.
`recover --reinstate` takes such servers back. The server checks it too, since another removal may come between the command's check and its call. The cost is that a server with an old layout may refuse until it has caught up.

`commands/rekey_removes_live_servers.py`, `an_id_that_the_group_has_yet_to_list_is_neither_removed_nor_given_again` and `a_fresh_rekey_makes_no_third_removal_and_says_how_to_go_on` show it.
`a_server_makes_no_third_removal_for_a_fresh_rekey_that_was_checked_before_the_second` shows the server's refusal.
