# Bug 291: a repeated `register` never told of a block

Status: fixed. Found by review of the fix of [bug 271](bug-271-register-of-a-blocked-name-succeeded.md).

`register` told of a blocked name only in the run that registered it. If that was killed before it could, nobody was ever told.

Every later run now names the vehicles whose blocks still hold, before it registers anything. It still exits 0, since a block may be meant, and the ledger keeps the vehicle for ever. No format changes.

`commands/killed_register_hides_a_block.py` was broken before the fix. It discards what the first run says, which leaves the same state as a kill and has no race.
