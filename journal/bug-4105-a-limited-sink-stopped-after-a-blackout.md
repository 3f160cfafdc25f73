# Bug 4105: after a blackout, a limited reader's sink stopped with "expired unread"

Status: fixed. A tester of connectors found it. It had missed nothing.

**The cause.** A lane's next record tells of a blackout, so the sink committed no cursor past one until it had written a record. If its own vehicles were parked, others' reports expired beyond that cursor.

**The fix.** The date of the blackout is committed with the cursors, which move on. The sink of 0.4.0 cannot read such a commit, and says so.

**Test.** `answers/limited_readers_sink.py blackout`, which also checks that the next record has the date after a restart.
