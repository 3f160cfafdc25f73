# Bug 935: a stopped `export` left reports in a hidden file

Status: fixed, but for [a limit](../docs/limits.md#files). Found by a tester.

A signal ends the process without dropping its temporary file. `AtomicFile` now uses `O_TMPFILE`, so the file has no name until it is complete. That covers SIGKILL too, and files of keys.
To replace a file it needs a hidden name for the moment before the rename. The first try synced in that moment, and the tester's script still caught it.
A file system without `O_TMPFILE`, such as NFS, still gets a name from the start, which `export` deletes on SIGINT or SIGTERM. Nothing can do that after SIGKILL, so the name is `wrenfield-*.unfinished`, which a listing shows.
The tests are `a_named_draft_that_is_never_dropped_shows_in_a_listing_as_unfinished`, `a_file_that_is_neither_committed_nor_dropped_leaves_nothing_behind` and `stopped_export_leaves_a_hidden_file.py`.
