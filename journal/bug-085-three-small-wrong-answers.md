# Bug 85: `--skip-lost` was ignored, the feed cried expiry, and `up`'s vehicles had no names

Status: fixed. Found by the review of 7bb62ac.

`--skip-lost` applied only to the first try for a page, so after one failed try the command stopped at abandoned history. It now applies to every try.

A cursor that was waiting for a date was refused as expired if any report had expired since it was given, even one from before that date. It is now refused only if it wanted one of them.

`up` enrolled its vehicles and never registered them. It now does so before it says `ready`.

`a_reader_that_awaits_a_date_is_told_of_an_expiry_only_if_it_has_missed_reports`, `the_vehicles_of_up_have_their_names` and the end of the test of abandoned history in `tests/processes/history.rs` show them.
