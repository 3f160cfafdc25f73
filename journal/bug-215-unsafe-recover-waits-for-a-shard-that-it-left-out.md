# Bug 215: `unsafe-recover` waits for ever for a shard that it left out

Status: open. A tester of the fix of [bug 206](bug-206-unsafe-recover-waited-for-empty-disks.md) found it.

Three of one shard's voters were lost for good. Another shard had two of them, and a third voter on an empty disk. `unsafe-recover` of the three did not mention that shard. It abandoned them, and then never ended, while that shard stayed stopped.

The command takes a log to be at stake only if three of its holders are removed, and only then looks for empty disks. But it waits for the repair of every log that had one of the lost servers.

No fix has been tried. Nothing more is lost. `status` names the shard and the empty server. Stop that server and run `unsafe-recover` again with its name, as the [guide](../docs/operating.md) says.

`commands/empty_disk_beside_two_lost.py` shows it, and is expected to fail. With `named` it takes that way on.
