# Bug 825: `archive --api ... pause` paused another group

Status: fixed. Found by a tester of operators' tools.

`archive` and each of its verbs had their own `--api`, `--server` and `--credentials`, and those before a verb were dropped. The command then acted on the group in `--dir`.
There is now one set of them, which counts on either side of the verb. No other command took flags before its verb.

The case is `commands/archive_ignores_the_group_that_was_named.py`.
