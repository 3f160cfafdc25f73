# Bug 301: some settings reached no backup for up to an hour

Status: fixed. Found by a tester of the operator's tools.

The operator ran `redundancy five-copies` and `autosplit off`. Every disk was lost 30 s later, and `restore` founded a group with the old settings and said nothing.

A leader makes a backup at once if the directory differs in what a restore takes from it. That comparison left out those two settings, and the lists of servers and of removed servers. It has them now.

`every_setting_that_a_restore_takes_is_backed_up_long_before_the_next_routine_backup`, in the simulation's `backups.rs`, fails without the fix.
