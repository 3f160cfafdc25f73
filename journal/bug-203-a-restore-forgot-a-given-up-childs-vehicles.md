# Bug 203: a restore forgot the vehicles of a child that had been given up

Status: fixed. Found by a tester of the fixes of bugs 188 to 190.

A van saved 3 reports, and its shard split. The children were given up with no backup, and a new group was later restored from the archive. Its feed gave the 3 reports, but a query exited 0 with none, and `erase` knew of no such vehicle. The van was accepted from 0 again, so that two reports had one number.

A shard that is given up with no backup begins again with no sessions, and is then backed up so. Only the directory's record that it was given up kept its answers honest, and a restored group's directory is new. `restore` made a child from its parent only if it had no backup at all.

A restore now gives a child that was given up every session of its parent's that it lacks, with the name and the count. They are revoked, like those that it remembers, since nobody knows what became of them after the split. The cost is that those vehicles must be enrolled again, as they had to be before the restore. No format changes.

A vehicle that only the lost child knew is still unknown to the new group, which lists none of its reports. `restore` says that it would be accepted.

`restore_forgets_a_given_up_childs_vehicles.py` shows it.
