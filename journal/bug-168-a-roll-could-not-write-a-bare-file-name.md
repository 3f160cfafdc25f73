# Bug 168: `root roll --next` could not write to a bare file name

Status: fixed.

Found by the matrix of commands and folders.

`root roll KEY --next root-2.key` failed with "No such file or directory" if that file was yet to be made. The parent of a bare name is the empty path, which cannot be opened. It is now taken for the present folder.

`a_backup_follows_two_rolls`, in `tests/processes/stale_folders.rs`, shows it.
