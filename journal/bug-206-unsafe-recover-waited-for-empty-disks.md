# Bug 206: `unsafe-recover` waited for ever for a log that had only empty disks left

Status: fixed.

Found by a tester of the fix of bug 186.

Three of the control group's voters were lost, and the other two ran on empty disks. The command abandoned the three for good, and then waited for a leader that could never be elected. A shard in that state fared the same.

A log counted as wholly lost only if every holder had been removed. It now also counts so if three or more have been, and each of the rest answers that it has nothing of the log. For the control group the command then refuses before it changes anything, and points to `restore`. A shard is given up, which the command says before it asks.

As first written, the fix spared a child while one of its holders had a replica of an ancestor. That was [bug 226](bug-226-unsafe-recover-waited-for-a-child-with-empty-disks.md).

`commands/only_empty_disks_left.py` and `commands/shard_with_only_empty_disks_left.py` show it on real processes.
