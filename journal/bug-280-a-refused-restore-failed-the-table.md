# Bug 280: a refused restore made the running group's `table --once` fail

Status: fixed. Found by review of the fix of bug 246.

A restore from the archive that was refused for its clock left an empty folder for the new group in a folder store. `table --once` took it for a group whose store was not mounted, and failed, although it had written the running group's table. A restore that is interrupted, or still copying, has such a folder too.

The keeper took every `group-ID/` for a group, but a restore marks its folder only when it has copied everything.

If a store has several such folders, the keeper now passes over those with neither a marker nor a backup. One that has backups and no marker still fails. That costs one more request a round for each folder, or two if it has no marker.

`refused_restore_fails_the_table.py` failed without the fix.
