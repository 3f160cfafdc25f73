# Bug 907: a late result was acknowledged and dropped

Status: fixed. Found by a tester of commands to vehicles.

**How it showed.** A van stored a command, and was off while a setting changed 40 times. Its result was acknowledged, and saved nowhere.

**Cause.** The letter was forgotten like any other that had ended.

**Fix.** Letters that were never offered no longer push it out. Nor does age, until the vehicle speaks of a later command or is revoked.

At first, a half-full shard still forgot an `abandoned` letter after an hour, or `cancel --force` could have freed no room. Now such a letter stays, but keeps no room for its result. Late results may take the mailboxes to 42 MiB. Beyond that the receipt gets no reply, so the vehicle keeps it and asks again. That limit has no test.

A vehicle that hears nothing can be offered any number of commands, so only the last 32 that it never said it had stored are kept. One that has a command fetches no other, so it takes replayed fetches or several restores to push that one out. If its result then comes while its id is kept, the feed says that it has missed one.

A result whose command a restore has lost is still dropped, which is bug 1442.

**Cost.** An abandoned letter of a vehicle that never returns stays until that vehicle is revoked.

**Tests.** `commands::replaced_settings_do_not_cost_a_late_result` and `a_crowded_shard_keeps_a_result_that_comes_hours_after_its_command_was_abandoned` in the simulation.
