# Bug 172: a restore in place refused a key that was later than the folder's

Status: fixed.

Found by the matrix of commands and folders.

A server's key was replaced after the copy of the folder was made, and before the disks were copied. `restore --in-place` said that its key had been ended, and that it should be restarted with its latest, which it was running with.

The check used the folder's records alone. It now uses the later of the folder's and the group's, as the restore itself does.

`a_restore_in_place_takes_a_servers_key_that_is_later_than_the_folders`, in `tests/processes/stale_folders.rs`, shows it.
