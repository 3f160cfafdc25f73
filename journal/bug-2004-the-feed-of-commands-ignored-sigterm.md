# Bug 2004: the feed of commands ignored SIGTERM in an outage

Status: fixed. Found by a tester of readers.

`command feed --follow` looked for a signal only once it had read every shard to its end, which never came while the group was down. It now looks before each attempt.
A run without `--follow` that is stopped before the end exits 1.

`mailboxes/feed_of_commands_in_trouble.py outage` failed without the fix.
