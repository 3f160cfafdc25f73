# Bug 118: a restored group's purge left the former group's folder

Status: fixed. Found by review of earlier fixes.

After a restore from the archive, `erase --now` ended while the folder that the group was restored from still had the reports.

The note of bug 66 pointed one way, from the original to the copy.

`restore` now leaves a note in the new group's folder too. A purge does not finish while the former folder has the erased reports, and `status` and `erase --now` name it. So a restored group
that has a purge under way is `degraded` until that folder has been deleted, or its note has.

Review of that fix found that a second restore forgot the first group's folder. The new group now inherits the former one's notes.

`a_restored_groups_purge_waits_for_the_former_groups_folder_and_names_it` shows it, and `a_purge_waits_for_the_folders_that_the_former_groups_purges_would_have` shows the second restore.
