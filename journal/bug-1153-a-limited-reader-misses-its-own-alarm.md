# Bug 1153: a limited reader that has caught up misses its own vehicle's alarm

Status: fixed. Found by a tester of the fixes to mailboxes and limited readers.

**How it shows.** A limited reader's feed counts its own vehicle's alarm only in pages that have that vehicle's reports.

**Cause.** The fix of bug 889 counts the flagged sessions of the page, since the shard gives only a total for the rest. We kept that fix, since the leak of other customers' sessions was worse.

**Fix.** A page from beyond every position now names all of the shard's flagged sessions. The server that a limited reader calls asks for that page if the shard has any alarm, and counts the reader's own.
A split shard's pages are flagged through the same question, so they had lost a limited reader's flags too. To name them in every page would have added up to 70 KB to each poll of every reader.

**Test.** `access/feed_flags_other_vehicles.py caught-up`.
