# Bug 3163: some readers had no flag after a blackout

Status: fixed. Found by a review of [bug 367](bug-367-undeclared-snapshots-were-not-flagged.md).

After a return to recent snapshots, `vehicle` and `vehicles` gave an earlier count and last report with no sign. A session's summary now has `unconfirmed_after_ms`, by the same rule as a query.

Four more cases followed.

**The table.** A row in `gaps` would call every power cut a loss, so `vehicles` has a column. A keeper now compares a table's schema with its own, as it did its features, and commits the new one. A prefix's file is written again at each backup while parked vehicles wake.

**Kafka.** A record of another kind would break consumers, so the lane's next report carries the date. The sink commits no cursor beyond the blackout until then, so a kill cannot lose the flag. Until there is such a report, the topic is like any that is behind.

**Firmware of 0.1.0.** Its next report ended the flag, with no alarm. We had meant to record which sessions gave no position, and to keep their flags. Those would have stood for ever after any power cut.
But that firmware does tell. If a welcome differs from its own position, it opens the ticket with an empty packet, whose sequence number is its count of acknowledged reports. A count beyond the session's now raises the alarm.
A preface is empty too and may be ahead, so its receiver passes on no number. The rule applies only to a session's first word after a blackout or a loss, since the protocol had given that number no meaning. It has 16 bits, which is a limit.

**Group version 3.** Its servers cannot pass the flag to each other, and 0.3.0 has none. To set `perhaps_incomplete` instead would say that a vehicle had raised an alarm. So it begins with the finalisation, like this release's other promises, and then covers earlier blackouts.

The tests are `recent_snapshots_go_unnoticed.py`, also with `table`, `sink` and `old-firmware`.
