# Bug 1152: a first reading of the feed of commands skips results

Status: open. Found by a tester of the fixes to mailboxes and limited readers.

**How it shows.** `command feed` is not told of results that are forgotten during its first reading.

**Cause.** A new reader is behind the mark of bug 908 from the start, so it ignores the flag.

**Not yet tried.** Give the mark's number, so that a reader can see it rise.

**Test.** `mailboxes/marks_that_say_too_little.py reader`, which is expected to fail.
