# Bug 1443: a first reading of the feed of commands still skips older results

Status: fixed. Found by a tester of the fixes to mailboxes and restores.

**How it showed.** A new reader is not told of a result that is forgotten during its first reading, if a later one in that shard was forgotten before it began. With one busy van, that is most of a first reading.

**Cause.** The mark of bug 1152 is a maximum, so to forget anything below it does not raise it.

**Fix.** To forget a result now takes a number of its own among the changes. A page's `last_missed` is the latest such number for any result after the cursor. So it rises exactly when a result that the reader has not had is forgotten, and the reader's own rule is as it was.

A shard drops the record of one forgetting once a later result has been forgotten after it. So the list grows only while results go newest first. At 64 for a sender the oldest two are joined, which can raise a false alarm but hides nothing.

**Tests.** `commands::the_feeds_mark_rises_for_any_unread_result_that_is_forgotten_and_for_no_other` and `mailboxes/first_reading_skips_older_results.py`.
