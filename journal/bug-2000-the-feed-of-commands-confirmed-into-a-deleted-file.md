# Bug 2000: the feed of commands passed results that it wrote to a deleted file

Status: fixed. Found by a tester of readers.

A shell loop held `>> FILE` open across runs of `command feed --cursors`, and the file was rotated away. A result went into the deleted file, and was rightly not confirmed. But the next empty page of any shard saved all the cursors, so no later run gave it.

The fix of bug 1320 had reached only `feed`. Both commands now get their output from one function, which refuses a deleted file if cursors are kept.

`mailboxes/feed_of_commands_in_trouble.py deleted` failed without the fix.
