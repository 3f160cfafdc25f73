# Bug 174: a `recover` that could never end waited for ever

Status: fixed.

Found by review of the commands that use the root key.

Told to remove three of a log's five voters, `recover` rebuilt the directory, and then waited for that log to commit the new keys, which it never could.

It now fails at that point if every replica shows that three of its voters have been removed. It names the two ways on: `unsafe-recover`, or `recover --reinstate`. It still waits for servers that are only down.

`a_recover_that_can_never_end_says_so_and_both_of_its_ways_on_work`, in `tests/processes/stale_folders.rs`, shows it.
