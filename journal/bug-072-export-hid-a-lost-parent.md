# Bug 72: `export` hid reports that a split parent had lost

Status: fixed. Found by the review of 7bb62ac.

After an unsafe recovery took the end of a closed shard's log, `export` left those reports out and exited 0, if it had `--since` or if the child had no report yet.

A child notices the loss by comparing the reader's cursor with where its parent's feed had ended. A cursor with a date, or from a parent with no report left, carried no position. And the command never asked a child that had no reports.

Every cursor that a parent hands on now carries the end of its feed, with the date if there is one. The command asks each shard at least once, and a child's `end_ms` covers its ancestors' reports.

`the_lost_end_of_a_parent_stops_every_reader_that_wants_any_of_it_and_no_other` and `answers/export_hides_a_lost_parent.py` show it.
