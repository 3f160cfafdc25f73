# Bug 191: a purge deleted what a later cold copy listed

Status: fixed.

Found by a tester of the archive.

A group had two cold copies of one history. It went back to the earlier, purged one van, and then went back to the later. Objects that the later copy listed were missing, and nothing could make them again. Every vehicle's reports in them were unreadable. Where an object had only the van's reports, nothing was lost, but the feed failed until the operator gave the part up.

[Mending](bug-045-a-lost-purge-stranded-the-archive.md) needs a version of the missing object: the same part of the same flushes. A purge deleted objects without leaving one, in two ways. The earlier copy had the reports on its disks, so the object was its own and no stray, and the sweep deleted it by its name. The shard might have compacted those reports with newer ones, or not have archived them at all. And a stray was deleted if the purge had taken all its reports.

The rule is now that a purge leaves a version of whatever a lost history may list. An object from before a cut is written again like a stray, unless the shard lists a version of it (`Manifest::has_no_version_of`). Every sweep holds it against all the erasures that have been purged, since it may have arrived late. It expires with the shard's segment. A stray that has nothing left is written again empty, with its voucher. Retention used to delete an empty stray at once, and now counts its age from when the store got it.

To mend from an object of more flushes would have kept less in the store. But there is no such object while the reports are only on the disks, and those go with the second restore.

It costs a second copy in the store of the reports that were on the disks at the cut and that the lost history had archived, until the shard archives the same flushes or they expire. After a purge, each sweep reads the indexes of those copies. No format changes. Such a copy was deleted unasked if it read as damaged, which was [bug 230](bug-230-a-purge-deleted-a-kept-copy-that-it-misread.md).

`purge_between_two_cold_copies.py` shows it with `local`, `compacted` and `emptied`, and all three failed without the fix. `a_lost_historys_objects_stay_though_they_are_empty_for_as_long_as_their_reports_would_have` covers retention, and failed with its old rule.
