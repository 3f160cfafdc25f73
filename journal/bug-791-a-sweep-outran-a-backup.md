# Bug 791: a sweep deleted what a backup on its way named

Status: fixed. Found by storm 600187 at `516331ec`. Release 0.1.0 has it too.

A purge rewrote an archived segment, and a backup that named the new objects set out for a slow store. Two seconds later the segment expired.
The sweep spares what the store's latest backup names, and what that backup has yet to archive. The rewritten objects were neither, so they went, and then the backup arrived.

Until the next backup, a restore would have found objects missing. Here their reports had expired. By reading, a second purge in place of the expiry would do the same to reports that are still wanted.

The sweep now also spares a later purge's version of a segment that the stored backup has. It was already keeping that segment's old version until the next backup, so a purge waits for no further one.
The test is `a_backup_keeps_the_objects_that_a_later_purge_makes`.
