# Bug 272: plain `status` showed no lost history

Status: fixed. Found by review of the fix of [bug 243](bug-243-the-lost-end-of-a-parent-was-not-listed.md).

`unsafe-recover` refers to `status` for the history that is gone. But only `status --json` had that list, of this loss or any other, so it looked as if all had been salvaged.

Plain `status` now has a line `lost` for each of the first five, and counts the rest. Its verdict is as before.

`answers/export_hides_a_lost_parent.py listing` failed without the fix.
