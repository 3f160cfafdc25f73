# Bug 904: one wrong bit in flash makes the inbox repeat a finished command

Status: fixed. Found by a tester of commands.

A tracker finishes a command, and is switched off before it sends the result. One bit of the inbox's newest record goes wrong, or the chip reads as erased during `wrenfield_init_inbox`. The C library then hands the command over again, with no error, and the first result is lost.

**Cause.** The store fell back in silence to the record before, or to none.

**Fix.** The inbox reads through the outbox's code, which is now `flash/reading.rs`: one wrong bit is corrected, and two scans must agree. The record that finishes a command is written to two slots, so the loss of either repeats nothing. Flash that seemed blank is looked at again before and after its first write, and if it has a record, the inbox takes that up. A chip that reads as erased may still erase, so until it has answered, no two slots in a row are tried. The format is unchanged.

**Cost.** A command takes four erasures, where it took three.

**Tests.** `inbox::no_wrong_bit_or_ruined_sector_has_a_finished_command_handed_over_again`, `inbox::no_spell_of_reading_as_erased_has_a_finished_command_handed_over_again`, and `mailboxes/flash_inbox_repeats_a_finished_command.py`.
