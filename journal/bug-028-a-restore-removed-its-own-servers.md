# Bug 28: `restore --in-place` removed the servers that it was restoring

Status: fixed. Found by the review of 7bb62ac.

Three of the copy's servers had been replaced since. The restore removed them again, and hung with the group shut.

Its fresh rekeys repeated every removal in the folder.

It now refuses before it changes the group, and `--reinstate` takes them back after a question, since one may have been removed for a theft. It also refuses while a server runs with a key that has been replaced since.
Removals and blocked names that only the latest backup has are now repeated too.

`a_copy_is_restored_though_its_servers_and_its_admin_have_been_replaced_since` and `a_removal_and_a_blocked_name_that_only_the_archive_knows_of_outlive_a_restore_in_place` show it.
`a_copy_whose_servers_key_has_been_replaced_since_is_restored_once_it_has_the_new_one` shows the refusal for a key.
