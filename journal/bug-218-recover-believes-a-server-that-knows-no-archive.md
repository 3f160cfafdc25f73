# Bug 218: `recover` believes one server that there is no archive

Status: fixed.

A tester of the fix of [bug 207](bug-207-recover-opened-a-group-that-had-gone-back.md) found it.

A group went back to snapshots, and served nobody, since the archive had later backups. Server 1 had an empty disk, and could reach the operator but not its peers. A plain `recover` did not refuse.
A vehicle that had been revoked was then acknowledged, and an erased report was read. With server 5 in that state, `recover` refused.

`archiving::is_awaited` took the status of the first server that answered, and ended its look at once if that named no archive. An empty server has only the founding directory until it meets a peer.
So `recover` forgot the archive, which ended the shards' wait. By reading, the waits of [bug 208](bug-208-recover-ended-a-wait-for-the-backups.md) would end in the same way.

`recover` now takes the archive from the latest directory of a roll call, and asks up to 16 servers for the status. A later backup counts whichever of them has heard of it.
A shard is cleared only by its own leader, in a status that names the same archive. If the second roll call finds another archive than the first, that is kept, but paused.

The cost is a second roll call, and up to 16 statuses for each look. [Bug 225](bug-225-other-commands-believed-an-empty-server.md) is the same mistake in other commands.

`commands/recover_believes_a_cut_off_empty_server.py` was broken before the fix, and holds after it.
