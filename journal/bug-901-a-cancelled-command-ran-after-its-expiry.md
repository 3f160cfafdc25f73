# Bug 901: a cancelled command ran if it was repeated after its expiry

Status: fixed. Found by a tester of commands to vehicles.

**How it showed.** A command was cancelled, expired, and was pushed out by 40 others. A repeat was then carried out.

**Cause.** A spent id went at the first copy's expiry, but a repeat is signed with a new one.

**Fix.** On group version 3 the id stays for as long as the letter would have, which is 7 days. Bounded memory cannot keep it for ever: a later repeat is a new command.

**Test.** `commands::a_cancelled_command_is_not_taken_again_after_its_expiry` in the simulation.
