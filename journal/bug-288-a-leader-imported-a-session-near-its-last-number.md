# Bug 288: a leader could import a session that was near its last number

Status: fixed. Found by review of the fix of [bug 265](bug-265-a-members-forged-message-crashed-a-server.md).

That fix had a child's leader drop a page with such a session. But a leader that lied could put one straight into an `Import` record, or a peer into a checkpoint, and followers saved it.
They did not crash as followers, even as they flushed its next report. But they then held, for good, the very state in which a leader had overflowed at a query in bug 265. That last step was not run again here.

Pages, `Import` records and fetched checkpoints now share one rule: a session has fewer than 2^62 reports. That also keeps Parquet's signed numbers positive. No format changes.

`a_session_that_is_near_its_last_number_is_taken_from_no_entry_and_no_checkpoint` fails without the fix.
The numbers in the `Import` command were suspected too. `no_number_in_an_imports_command_crashes_a_follower` passed before the fix, so they crash no follower.
