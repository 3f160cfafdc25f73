# Bug 4030: a power cut under `send --key` lost lines that its repeat had in hand

Status: fixed, though those lines are saved out of their order. Found by a tester of suspected bugs.

**How it showed.** A later page of a batch reached the disk, and an earlier one did not. The first repeat failed with the count. The second exited 0, with 24 of 1,500 lines unsaved.

**Cause.** An outbox counts up to its highest serial, so the hole counted as lines that were taken.

**Fix.** It is a loss like any other, and [a repeat takes lost lines again](bug-4027-send-exited-0-after-its-newest-lines-were-lost.md). They come after up to 127 lines that followed them.

To keep the order, the outbox would have to be cut back to the hole. That was not built. It is safe only for a batch that was never synced, which nothing on the disk shows, and it throws away sound lines of an input that may never be repeated.

**Test.** `saved/power_cut_under_send_loses_lines_that_a_repeat_has.py`.
