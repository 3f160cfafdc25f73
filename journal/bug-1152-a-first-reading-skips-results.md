# Bug 1152: a first reading of the feed of commands skips results

Status: fixed. Found by a tester of the fixes to mailboxes and limited readers.

**How it showed.** `command feed` is not told of results that are forgotten during its first reading.

**Cause.** A new reader is behind the mark of bug 908 from the start, so it ignores the flag.

**Fix.** A page gives the mark, as `last_missed`. A new reader notes every shard's before it delivers anything, and fails if one rises while it is still behind it. The file of cursors has that number until the reader has passed it, so a first reading that is cut short no longer raises a false alarm. A result that is older than the mark could still go in silence, which was bug 1443.

A count of forgotten results was rejected, since it also rises for those that the reader has had.

**Cost.** A new reader fetches one more page from each shard.

**Test.** `mailboxes/marks_that_say_too_little.py reader`.
