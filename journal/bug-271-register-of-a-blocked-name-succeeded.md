# Bug 271: `register` of a blocked name succeeded

Status: fixed. Found by review of the fix of [bug 257](bug-257-enroll-missed-a-block-or-kept-a-file-that-had-one.md).

A name was blocked, and then enrolled while the group was out of reach. `enroll` could not know of the block, and `register` did not look, so both exited 0 for a vehicle that cannot report.

`register` now registers every vehicle as before, and then fails if one that it has just named is blocked. It fails only that once, since the block may have been meant, and the ledger keeps the vehicle for ever. It costs one more look at each server's directory.

`commands/register_of_a_blocked_name.py` failed without the fix.
