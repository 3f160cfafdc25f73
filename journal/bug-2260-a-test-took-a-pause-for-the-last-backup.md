# Bug 2260: a test took a pause for the last backup

Status: fixed, in the test. Found by a run of CI.

`a_group_is_restored_from_a_real_s3_server` failed once, since `query van --from 3` was refused as abandoned.

The test changed the archive's settings to call for backups, paused the archive, and then sent a report that no backup was to count. But a pause lets a backup that is owed land, so that a restore loses no setting.
The last change's backup was made after that report, and counted it. A backup has counts and no reports. So the restored group rightly said that report 3 was abandoned, and gave the next one number 4.

The test now sends that report once `restore` has read the store, which no backup can overtake, not even a new leader's first. Its assertions are unchanged.

| What we tried, with a folder for the store | The report before the restore | After it |
|---|---|---|
| One more change just before the pause | 0 of 3 failed | 0 of 2 |
| The same, with the shard's backups refused until just before the restore | 3 of 3 failed, as in CI | 0 of 3 |

That a pause stops routine backups is checked by `a_pause_stops_routine_backups_and_deletions_but_a_revocation_in_it_survives_a_restore`.
