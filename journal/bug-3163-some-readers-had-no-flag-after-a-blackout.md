# Bug 3163: some readers had no flag after a blackout

Status: fixed in part. Found by a review of [bug 367](bug-367-undeclared-snapshots-were-not-flagged.md).

After a return to recent snapshots, `vehicle` and `vehicles` gave an earlier count and last report with no sign. A session's summary now has `unconfirmed_after_ms`, by the same rule as a query.

Three cases are open.

- The table has no such flag. A row in `gaps` would call every power cut a loss. A column in `vehicles` needs a change of that table's schema, and would rewrite it in each round while parked vehicles wake. A Kafka record is one report, so it has no place for a flag of a page.
- A report from firmware of 0.1.0 ends the flag, though that firmware raises no alarm. A session does not record whether its vehicle gave a position.
- Servers on group version 3 cannot pass the flag to each other.

The tests are `recent_snapshots_go_unnoticed.py`, with `table` and `old-firmware` for the first two.
