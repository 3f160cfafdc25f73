# Bug 137: a purge missed a lost child that had no backup

Status: fixed. Found by review of earlier fixes.

A restore undid a split whose children's backups had been moved away. `erase --now` then said that a vehicle's bytes were gone, and a lost child's objects still had them. Retention never reached them either.

A root took a folder for a lost shard's only if that shard's last backup was from before the restore.

With no backup it now goes by the child's id, which says in which series of keys it was given out. It costs nothing.

Review of that fix found the same of a lost site's root, whose id says nothing of the kind. That now counts as lost while its prefix is reserved and no log has claimed it.

`purge_misses_a_lost_child_without_backup.py` shows it, and `erasure_misses_a_lost_site.py retention` shows the root.
