# Bug 360: a restore in place left no lost span

Status: fixed. Found by a review, on real processes.

After a correct `restore --in-place`, a query, an export or the feed by the dates of lost reports gave nothing, and no error. Only a restore from the archive recorded what it had lost.

Those reads are now refused until they are given `--skip-lost`. [Lost spans](lost-spans.md) has the design.
The test is `every_read_by_date_of_reports_that_a_restore_in_place_lost_is_refused_until_it_skips_them`.
