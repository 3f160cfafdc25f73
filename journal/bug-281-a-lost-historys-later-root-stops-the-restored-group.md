# Bug 281: a lost history's later root stops the restored group

Status: open. Found by review of the fix of bug 273.

A group is restored in place and rolls its root. It then goes back to its cold copy again, with no archive, and with a copy of `authority/` that has missed the roll. A server that the restored group lists boots on its disk of the lost history. Every restored server stops, as if it had missed a restore.

A later root's statements replace an earlier one's, its restoration among them. That rule cannot simply give way to dates, since a thief with the earlier root could then sign a restoration that no roll ends. By reading, a restore that a wrong clock dates before the lost one has the same effect.

The restored servers save nothing of that news, and their error says to move nothing, to stop the servers that had no part in the restore, and to start them again. A server that the group does not list does no harm.

`two_histories_share_a_series.py roll` shows it.
