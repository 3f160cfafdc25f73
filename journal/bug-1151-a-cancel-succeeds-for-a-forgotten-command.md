# Bug 1151: a cancel succeeds for a done command that is forgotten

Status: fixed. Found by a tester of the fixes to mailboxes and limited readers.

**How it showed.** `command cancel --vehicles` exits 0 though a vehicle has done the command, if its mailbox has since forgotten it.

**Cause.** A spent id does not say whether its letter was offered, so the answer is `no_such_command`, which a rollout's cancel excuses.

**Fix.** On group version 3 each spent id has its fate, and the cancel is refused as `may_have_arrived`. An id goes in two ways, and neither is silent. If 1,024 others push it out, the mailbox refuses the cancel of any unknown id until that one would have gone. And ids outlive their commands, so once the command has expired, `cancel` no longer excuses a mailbox that lacks it.

**Cost.** In those two cases a cancel fails even for a vehicle that was never sent the command. It still bars the id.

**Tests.** `commands::no_number_of_replaced_settings_hides_that_a_command_was_done_or_cancelled` and `mailbox_model` in the simulation. `mailboxes/marks_that_say_too_little.py`, with `cancel` and with `expired`.
