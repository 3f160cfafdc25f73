# Bug 602: a restore ignores older disks' pieces of what was archived since

Status: open. Found by an independent check.

A restore writes again from the disks only those segments that its latest source has not archived. If the store has lost the rest, they are given up, even when older copies of the disks still have them as pieces.
The command says so and asks, and reads that need them are refused, so no answer is wrong.

The remedy is for `Refill::wanted` to include each archived segment whose objects the store lacks. That is known only once the store has been copied, and `refilled_with` replaces only local segments.

`histories/restore_ignores_older_pieces.py` shows it.
