# Bug 720: a late result is forgotten at once

Status: open. Found while working out what the recorder's judge may excuse as forgotten.

A command waits for a parked vehicle, and 32 later ones end behind it, as a setting that is often changed does. The vehicle wakes, does the command, and is told that its result is saved.
On the next tick the mailbox forgets it. The feed never gives the result, and `command status` says that there is no such command.

`tidy_mailbox` keeps the 32 ended commands that were accepted last. It should keep the 32 that ended last.

The case is `a_late_result_is_forgotten_at_once.py`.
