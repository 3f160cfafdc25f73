# Bug 13: `send` exited 0 when its outbox had lost a report

Status: fixed. Found by the review of 7bb62ac.

**How it showed.** One of three lines was damaged in the outbox. `send` warned, said that three reports were saved, and exited 0.

**The cause.** It counted the lines that it had taken, and treated a loss as a warning.

**The fix.** It still delivers the rest, and then fails with the number that were lost and what to do.

**The test.** `testing/reproductions/saved/send_exits_0_after_a_loss.py`.
