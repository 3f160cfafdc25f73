# Bug 215: `unsafe-recover` waited for ever for a shard that it left out

Status: fixed. A tester of the fix of [bug 206](bug-206-unsafe-recover-waited-for-empty-disks.md) found it.

Three of one shard's voters were lost for good. Another shard had two of them, and a third voter on an empty disk. `unsafe-recover` of the three did not mention that shard. It abandoned them, and then never ended, while that shard stayed stopped.

The command took a log to be at stake only if three of its holders were removed, and only then looked for empty disks. But it waits for every log.

It now counts the empty, damaged and copied voters of every other log that has no leader, together with the lost ones. If they are three or more, it refuses before it changes anything, and names the servers. They are to be stopped and named as lost too.
A disk that is emptied after that check still holds the command up, and `status` then names it.

`commands/empty_disk_beside_two_lost.py` shows it, with an empty disk and with a copied one, and takes the way on.
