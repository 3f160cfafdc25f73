# A command is signed once

[The earlier fix](commands-that-a-restore-lost.md) had a repeat keep its first dates. Ed25519 is deterministic, so that repeat is the same bytes, and 32 bytes stand for an envelope of up to 1.4 kB.
Three ways were left for one id to be signed twice. They were what remained of bugs 901, 1762, 1763, 1765, 1900 and 2103.

| How | Now |
|---|---|
| The same key with another payload | The record goes by the id and not by the payload, so `command send` refuses it |
| A folder that has no record of the key | It is refused where the mailbox cannot tell either |
| A record with a hole, after a write failed | The send fails. A folder that has never had a record may still send, as one with no record |

## A repeat whose envelope is lost

A key that the folder lacks is new, or was sent from elsewhere. The mailbox usually knows which. It does not for 30 days after a loss, or while it has pushed out an id early. A look at a mailbox now gives the date since which it is unsure. For a loss that is [its beginning, and not its end](bug-3130-a-folder-with-a-hole-vouched-for-a-repeat.md).

| Option | Outcome |
|---|---|
| The id covers the sender, key, date and payload, and servers check that | It makes a command that is signed anew a different command. A repeat from another machine would then run twice with no disaster at all, where today the mailbox knows it. `cancel --key` would need the envelope too, and every program that uses random ids would break |
| Refuse every key that the folder lacks while the mailbox is unsure | It leaves no gap. But every keyed send fails for 30 days after any restore, so scripts would get `--new` for good, and the check would be gone |
| **Refuse only if the folder's record began after that date** | Chosen. The machine that was sending goes on as before. A standby, a reinstalled machine or a read-only folder is refused, and `--new` is the way on |
| Check in the send itself | It saves a call, but changes a type that is in the log, and 0.3.0 refuses unknown fields in the body |

Two machines that were both sending under one name, with separate folders and shared keys, are not caught. Each has a record that looks whole. Nor is a program that signs anew and does not look. Both are in [the limits](../docs/limits.md#commands).

**Cost.** A keyed send makes one more call, until its folder's record is 30 days old. That was not timed.

## Vehicles that name only the id

A vehicle of 0.3.0 or before answers an equal command with its last result, whoever sent it. But it gives that result before it fetches, so the mailbox learns in time that the id is spent. A letter that waits under that id, and was signed after the loss, is now rejected as a repeat and never offered.
A repeat that was signed anew loses its result to the admins by this. That is the lesser harm, since it is shown, and since `command send` now refuses such a repeat.

We also considered marking every letter that is accepted after a loss, so that a second loss would not let such a receipt count for it. That guards only against one id for two payloads, which `command send` now refuses. And it would call a command `rejected` that had been done, after any two losses in 30 days.

## What the rule did not replace

The mailbox's own rules stay: spent ids, the floor of dates, and the hold on what was signed before a loss. They are what makes the same bytes harmless, and they serve senders that keep nothing.

The tests are `mailboxes/repeats_after_a_restore.py`, `mailboxes/repeat_of_a_forgotten_key.py`, and the simulation's `commands::a_mailbox_...`.
