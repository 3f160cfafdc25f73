# Bug 4493: after a fresh rekey, a purge deleted the last copies that an earlier purge had kept

Status: fixed. Found by a tester of [bug 3600](bug-3600-a-segment-that-tails-have-in-part.md)'s fix.

A tail under an ended key was believed only if the log was taken back after it was made. One that a purge has written again is from after that cut. So once a rekey has ended its key, the next purge took it for a possible forgery, and deleted it.

**Fix.** It is also believed if it has lost reports from before a cut, as an object is. By reading, the tails of a part that was given up with no cut are still deleted after a rekey.

**Test.** `archive/purge_after_a_rekey_deletes_last_copies.py`.
