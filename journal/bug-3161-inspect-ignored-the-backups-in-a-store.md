# Bug 3161: `inspect --from` ignored the backups in that store

Status: fixed. Found by a tester of the left-behind file, on real processes.

A rival's store was later than the copies of its disks. `inspect --left-behind --from` used it only to fetch the objects that the disks listed. So the file lacked the later archived reports, and had those of a van that the rival had since erased.

The backups in each `--from` are now sources, as they are for `restore`. A store that is given and cannot be read fails the command.
A rival's erasures in the new group's own stores count too. Reports there are written only if that store is given, since a check of one disk would otherwise fail for what the disk does not have.

The test is `left_behind_of_a_rival.py stores`.
