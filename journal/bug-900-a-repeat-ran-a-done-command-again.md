# Bug 900: a repeat under its key ran a done command again

Status: fixed. Found by a tester of commands to vehicles.

**How it showed.** A van did a command, and 40 values of a setting were then sent. A repeat of the first `send` was taken as new.

**Cause.** Replaced settings counted among the 32 ended letters that are kept, and a done letter left no id behind. That relied on the vehicle's memory, which a new tracker lacks, and which comes too late to save the newest setting.

**Fix.** Done letters, other offered ones, and the rest are counted apart, so a mailbox holds up to 96 ended letters. That alone left the bug open in a half-full shard, so on group version 3 a done letter's id is spent too. Each costs 28 bytes of the shard's 32 MiB, at least until it expires.

**Test.** `commands::a_done_command_is_not_taken_again_however_it_is_pushed_out` in the simulation. `mailboxes/repeat_of_a_done_command.py`.
