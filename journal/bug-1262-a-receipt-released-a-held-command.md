# Bug 1262: a vehicle's receipt released a held command

Status: fixed. Found by a tester, as a lead.

**How it showed.** A van had stored a command when the group was restored. It rebooted and said so again, and the command went from `held` to `received`. It could then be offered again, though no admin had released it.

**Cause.** A receipt set the state of any pending letter.

**Fix.** The leader saves the receipt, and holds the letter again in the same entry. A result or a rejection still ends it. Both steps are those of 0.2.0, so no format changes.

**Test.** `commands::a_vehicles_word_that_it_has_a_command_does_not_release_it` in the simulation.
