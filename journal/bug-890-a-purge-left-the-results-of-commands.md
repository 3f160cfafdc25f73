# Bug 890: a purge left the results of commands

Status: fixed, from group version 3. Found by a tester of commands.

`erase --now` said that the bytes were gone, while all five checkpoints had the van's result. If the van had no reports, the logs had it too. After a fresh rekey, so did a backup.

**Cause.** A purge knew only of reports. With none to erase there was no `Erasure`, with none unflushed there was no new checkpoint, and nothing looked at backups.

**Fix.** In a shard that has had mail, an erasure has a date, `mail_before`, and takes in the present flush even if that is empty. The leader ends that flush when the purge begins, so the usual wipe waits for the checkpoint.
The wipe deletes checkpoints that were set aside as damaged. The sweep deletes the backups from before the erasure, with their earlier versions and a folder's unfinished uploads of them. A purge also waits for the backups in a rehearsal's folder.
A restore and an unsafe recovery repeat an erasure that has only mail.

A forced checkpoint alone would have needed no new format. But nothing would have recorded the erasure of a van with no reports, or made a wipe wait for that checkpoint.

**Cost.** Erasing only results now costs a whole purge. In a shard that has had mail, a purge takes the last backup of the earlier series. On group version 2, `erase` warns that these bytes stay.

**Test.** `a_purge_leaves_no_byte_of_a_result_on_any_disk_or_in_the_store`. After each purge, the storms now search every file and object for the erased results.
