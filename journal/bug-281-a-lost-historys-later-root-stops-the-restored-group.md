# Bug 281: a lost history's later root stops the restored group

Status: fixed. Found by review of the fix of bug 273.

A group is restored in place and rolls its root. It then goes back to its cold copy again, with no archive, and with a copy of `authority/` that has missed the roll. A server that the restored group lists boots on its disk of the lost history. Every restored server stops, as if it had missed a restore.

A later root's statements replace an earlier one's, its restoration among them. That rule cannot simply give way to dates, since a thief with the earlier root could then sign a restoration that no roll ends. By reading, a restore that a wrong clock dates before the lost one has the same effect.

The two cases look the same, so neither side may prevail by its signatures. They are now *rivals* (`directory/src/histories.rs`): one was opened after the other's last key was made, and the other has the later root. Rivals take nothing from each other, and neither stops. The one that has the servers goes on, and commands go by that one.

The lost history's server therefore runs on, alone. It stops once the roll has been repeated, unless the later root also opened its history.

The cost falls on a theft of the root. A server that takes a thief's restoration after `root roll` has looked at the group no longer follows that roll on a peer's word. If most servers took it, run the roll again. Otherwise empty those that did. We did not try that race.

Dates still decide, so a restore that a wrong clock dates before the lost history's keys is not helped. The command now checks its clock, which is [bug 321](bug-321-restore-in-place-believed-the-operators-clock.md).

`two_histories_share_a_series.py roll` failed without the fix. It used to require that the server stop at once, and now requires that after the roll. `roll-first` has the other order.
