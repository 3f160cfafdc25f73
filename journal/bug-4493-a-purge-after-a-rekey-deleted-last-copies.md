# Bug 4493: after a fresh rekey, a purge deleted the last copies that an earlier purge had kept

Status: open. Found by a tester of [bug 3600](bug-3600-a-segment-that-tails-have-in-part.md)'s fix.

A tail under an ended key is believed only if the log was taken back after it was made. One that a purge has written again is from after that cut. So once a rekey has ended its key, the next purge takes it for a possible forgery, and deletes it.

**Test.** `archive/purge_after_a_rekey_deletes_last_copies.py`, which is expected to fail.
