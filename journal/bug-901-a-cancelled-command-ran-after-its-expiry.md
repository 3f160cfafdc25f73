# Bug 901: a cancelled command ran if it was repeated after its expiry

Status: fixed, but for [a limit](../docs/limits.md#commands). [A command is signed once](a-command-is-signed-once.md) has the last of it. Found by a tester of commands to vehicles.

**How it showed.** A command was cancelled, expired, and was pushed out by 40 others. A repeat was then carried out.

**Cause.** A spent id went at the first copy's expiry, but a repeat is signed with a new one.

**Fix.** On group version 3 the id stays for as long as the letter would have, which is 7 days. Other kinds of id no longer push it out (bug 1260). A cancel that finds its letter replaced or expired bars the id, as one that finds nothing does.

**What cannot be fixed.** A repeat that is signed anew differs from a new command only in its id, which is a hash of any key. To refuse every such repeat for ever, a mailbox must keep every id, or else refuse new commands. So a key has the limits that the guide gives. A copy with its first signature is refused at any age, by its date of issue or its expiry.

`command send` therefore [repeats the first dates](commands-that-a-restore-lost.md), which leaves only senders that have not kept them.

**Tests.** `mailboxes/repeat_of_a_forgotten_key.py`, and `commands::a_cancelled_command_is_not_taken_again_after_its_expiry` in the simulation.
