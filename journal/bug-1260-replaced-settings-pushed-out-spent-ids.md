# Bug 1260: replaced settings and cancels pushed out the id of a done command

Status: fixed. Found by a tester of the fixes to mailboxes and limited readers, as a lead.

**How it showed.** A van did a command, and a setting then changed 1,100 times. A repeat of the command was taken as new.

**Cause.** All spent ids shared one list of 1,024, with the bars of any sender's cancels.

**Fix.** On group version 3 each fate, and each sender's bars, has 1,024 of its own. A bar that is pushed out leaves its date, and whatever that sender signed up to five minutes after it is refused.

**Tests.** `commands::no_number_of_replaced_settings_hides_that_a_command_was_done_or_cancelled` and `a_senders_cancels_bind_its_own_sends_and_no_others_however_many_they_are` in the simulation. `mailbox_model` checks a mailbox against a model that forgets nothing.
