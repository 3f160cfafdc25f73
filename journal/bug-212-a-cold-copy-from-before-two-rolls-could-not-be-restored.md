# Bug 212: a cold copy from before two rolls could not be restored in place

Status: fixed.

Found by a tester of the fixes of bugs 193 to 198.

After two whole replacements of the root, `restore --in-place` could not open an earlier copy, so its unarchived reports could not be reached. There were three causes.

- Servers began a series only with a key from their own root or its successor. A key from a later root now goes on to the check of the whole directory, which takes it only if signed rollovers lead to it.
- Machines that had gone back whole did not trust the new root's certificates, and the error gave advice that could not work. It now says to give them `root.pem`.
- A folder that had gone back too could not repeat the second roll, as in [bug 210](bug-210-a-folder-that-missed-two-rolls-could-not-restore.md). That fix now also applies to a group that is waiting for a restore.

`commands/cold_copy_from_before_two_rolls.py`, in `testing/reproductions`, shows each, by following the errors. The storms have no copy that is two roots behind.

`Ledger::has_reached` also looked only one root ahead, which is [bug 252](bug-252-a-leader-two-roots-behind-went-back-to-an-old-series.md).
