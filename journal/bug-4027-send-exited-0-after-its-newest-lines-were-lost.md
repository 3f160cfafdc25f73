# Bug 4027: `send` exited 0 though damage had lost its newest lines

Status: fixed. Found by a tester of vehicles.

**How it showed.** The last page of an outbox read as zeros. The repeat passed over 100 lines, delivered 68, and exited 0.

**Cause.** Zeros read as erased, so the outbox's count went back with no hole. `runs.json` had only how many lines a run took.
Even a loss that was told of left the next repeat to exit 0 without those lines, so the guide's loop ended as if all were saved.

**Fix.** Each run keeps the serials of its lines that may still wait. Any that are beyond the outbox's count are lost, as are any that the outbox gives up. The next `send` fails with their number, and a repeat of their run takes just those again.

| Option | Why not |
|---|---|
| Fail once with the difference | The loop's next turn exits 0 with lines unsaved |
| Fail at every repeat | The loop never ends, though it has the lines in hand |
| Take the difference off the run's count | It mends only the end of the last run, and not a hole |

**Cost.** A line that is taken again is saved after those that followed it. A run that 0.4.0 filed has no serials, so its repeat is as before.

**Tests.** `saved/send_after_its_outbox_loses_a_page.py last`, and `a_loss_is_told_of_once_and_a_repeat_takes_just_the_lines_that_were_lost`.
