# Bug 792: a late repair outlasts a purge

Status: fixed. Found by storm 602440 at `993dcc26`, and by no other of several thousand.

A piece of parity was found damaged while its segment was being purged. When the purge was said to be done, that server had an unfinished copy of the old piece, which still covered an erased report. No read can return it.

By reading, a wipe deletes such files once, and does not wait for a repair of a doomed piece that is still under way. That repair can then begin its file again.
`delete_needless_copies` should remove it once the repair has ended. The storm stops at its assertion, so we have not seen that happen.

**Fix.** A wipe now waits for every running task on such a piece, and none begins once the segment has been purged. So a repair that hangs holds up the purge.

**Test.** `a_purge_waits_for_the_repair_of_a_piece_that_it_replaced`, in which the repair hangs just before it begins its file.
