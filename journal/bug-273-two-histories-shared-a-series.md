# Bug 273: two histories shared a series

Status: fixed. Found by review of the fix of bug 249.

A group with no archive went back to its cold copy twice, the second time with the copy of `authority/` that was made with it. A server that only the lost history had added then booted. Either all five restored servers stopped, each telling the operator to empty its disk, or they took the lost layout and a shard stalled.

With no backup, the second restore could not know which series the first had used, and used them again. Restorations were ordered by series and then by their random ids, so the lost one could pass for news. When it did not, its layout was still taken for having the later version.

- Restorations are now ordered by the dates of their keys, as vehicles order keys and backups order histories. The rule of bug 268 then takes nothing from the earlier one.
- A group that has been restored ignores a server of another history that it does not list, whatever that server's dates, series and root.
- The error first tells a server that took part in the last restore to move nothing, and what to do instead.

Skipping series was the other choice. A root has only 256, and two restores from one copy of the folder would skip to the same one.

The cost is that a server which missed a second restore must hear of it from a server that it lists. A listed server on a lost history's disk can still stop the restored ones if the last restore was dated before the lost one, by a wrong clock, or, until bug 281 was fixed, signed by an earlier root. They save nothing of that news, so they go on once it is stopped and they are started again. One that boots while the group is shut is let in, as in bug 249.

`two_histories_share_a_series.py` failed without the fix, with and without `rekey`.
