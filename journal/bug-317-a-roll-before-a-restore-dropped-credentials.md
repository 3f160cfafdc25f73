# Bug 317: a `root roll` just before a restore dropped the backups' records of credentials

Status: fixed.

Found by a tester of the operator's tools.

A disaster took the root key too, so the operator rolled the root on a backup of the authority's folder, and then restored. Both commands exited 0. But a reader that had been revoked since that backup read reports again,
an enroller's vehicles were refused, and a server's ended key worked.

`restore --in-place` took a backup's records only if the present root had signed them. A restore from the archive took only the end of a known key, on purpose ([bug 90](bug-090-restore-signs-a-thiefs-successor.md)), and did not say so.
Neither counted the roll as a cure, as the guide says, because the folder noted one only when the group was told.

Both forms now use the rule of `roll`. Nothing can tell a thief's records from the operator's own, so where the folder lacks some, `restore` names them and stops until it is given `--keep-records` or `--stolen`. `--yes` does not answer that.
The same goes for the records on the copies of the disks, which the new root used to sign unasked. A backup from an earlier root than the folder's needs `--trust-earlier-backups`.

The cost is up to two more flags in such a restore.

`commands/roll_before_a_restore_drops_records.py`, in `testing/reproductions`, has five cases.
