# Bug 1443: a first reading of the feed of commands still skips older results

Status: open. Found by a tester of the fixes to mailboxes and restores.

**How it shows.** A new reader is not told of a result that is forgotten during its first reading, if a later one in that shard was forgotten before it began. With one busy van, that is most of a first reading.

**Cause.** The mark of bug 1152 is a maximum, so to forget anything below it does not raise it.

**Not yet tried.** Keep a short list of the greatest number forgotten since each of several times, and have a reader say when it began.

**Test.** `mailboxes/first_reading_skips_older_results.py`, which is expected to fail.
