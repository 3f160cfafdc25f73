# Bug 1608: after a restore, the repeat of a refused setting exited 0

Status: fixed. Found by a tester of clients and connectors.

**How it showed.** A setting was refused, because the mailbox had a value that was signed later. After a restore its repeat exited 0, though it would never be delivered.

**Cause.** The leader told such a letter from one that was replaced later by the number of its last change. A restore renumbers every letter.

**Fix.** The letter now says that it was overtaken. To look for the value that overtook it was rejected, since the mailbox may have forgotten that.

**Cost.** A byte for each letter. It needs group version 3, and a letter from before that is still judged by its numbers.

**Test.** `commands::a_restore_does_not_change_the_answer_to_the_repeat_of_a_replaced_setting` in the simulation.
