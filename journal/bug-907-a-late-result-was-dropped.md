# Bug 907: a late result was acknowledged and dropped

Status: fixed. Found by a tester of commands to vehicles.

**How it showed.** A van stored a command, and was off while a setting changed 40 times. Its result was acknowledged, and saved nowhere.

**Cause.** The letter was forgotten like any other that had ended.

**Fix.** Letters that were never offered no longer push it out. Nor does age, until the vehicle speaks of a later command or is revoked; that half has no test. In a half-full shard, one that the vehicle never said it had stored still goes after an hour, or `cancel --force` could free no room.

**Test.** `commands::replaced_settings_do_not_cost_a_late_result` in the simulation.
