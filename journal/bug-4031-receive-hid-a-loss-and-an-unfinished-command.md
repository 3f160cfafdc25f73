# Bug 4031: `receive` hid a loss of lines, and an unfinished command

Status: fixed. Found by a tester of suspected bugs.

**The loss.** `receive` delivers what `send` has left. It only warned of a hole, and the next `send --key` exited 0 with 76 of 100 lines saved. The count had been only in the memory of whoever found the hole.
Both commands now note each loss, with its serials, in `losses.json`. The next `send` fails with it, and [a repeat takes those lines again](bug-4027-send-exited-0-after-its-newest-lines-were-lost.md).
The file also has the outbox's own count of losses, so a kill before the note cannot hide one. Its serials are then unknown, and each input that was waiting fails at every repeat.

**The command.** With its output closed, `receive` exited 0, since `main` takes a broken pipe for a reader that has had enough. It now fails, and says that the command is unfinished.

**Tests.** `saved/send_after_its_outbox_loses_a_page.py`, `mailboxes/receive_prints_to_a_closed_pipe.py`, and `a_loss_whose_lines_are_unknown_stays_with_the_inputs_that_were_waiting`.
