# Bug 1600: a doubt from an earlier boot let unsaved reports be erased

Status: fixed. Found by a tester of clients.

After a run out of coverage and one wipe of the newest records, `send` erased new lines unsaved, and exited 0. The fix of bug 1364 caused it.

That run had left a mark from which reports are in doubt, and a boot set no mark if there was one. The wipe took the end of the outbox back before the mark, so the next reports passed for ones that had been sent.

Each boot now lowers the mark to the end that it finds.

The test is `reports_that_were_never_sent_are_not_erased_for_wiped_ones_whatever_their_bytes`.
