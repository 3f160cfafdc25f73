# Bug 904: one wrong bit in flash makes the inbox repeat a finished command

Status: open. Found by a tester of commands.

A tracker finishes a command, and is switched off before it sends the result. One bit of the inbox's newest record goes wrong, or the chip reads as erased during `wrenfield_init_inbox`. The C library then hands the command over again, with no error, and the first result is lost.

By reading, `vehicle/src/inbox/store.rs` falls back in silence to the record before, or to none. It needs the outbox's correction, and its check before the first write. No fix has been tried.

The open case is `testing/reproductions/mailboxes/flash_inbox_repeats_a_finished_command.py`.
