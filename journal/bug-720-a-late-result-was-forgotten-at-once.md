# Bug 720: a late result was forgotten at once

Status: fixed. Found while working out what the recorder's judge may excuse as forgotten.

A command waits for a parked vehicle, and 32 later ones end behind it, as a setting that is often changed does. The vehicle wakes, does the command, and is told that its result is saved.
On the next tick the mailbox forgets it. The feed never gives the result, and `command status` says that there is no such command.

`tidy_mailbox` kept the 32 ended commands that were accepted last. It now keeps the 32 that ended last, and the renumbering after a restore preserves that order.

The case is `a_late_result_is_forgotten_at_once.py`.
