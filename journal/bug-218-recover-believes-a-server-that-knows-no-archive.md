# Bug 218: `recover` believes one server that there is no archive

Status: open.

A tester of the fix of [bug 207](bug-207-recover-opened-a-group-that-had-gone-back.md) found it.

A group went back to snapshots, and served nobody, since the archive had later backups. Server 1 had an empty disk, and could reach the operator but not its peers. A plain `recover` did not refuse.
A vehicle that had been revoked was then acknowledged, and an erased report was read. With server 5 in that state, `recover` refused.

`archiving::is_awaited` takes the status of the first server that answers, and ends its look at once if that names no archive. An empty server has only the founding directory until it meets a peer.
So `recover` forgets the archive, which ends the shards' wait. By reading, the waits of [bug 208](bug-208-recover-ended-a-wait-for-the-backups.md) would end in the same way.

No fix has been tried. The look could go by the latest directory of all the servers, as the rest of `recover` does. Until then, see that every server can reach its peers, and read `status`, before `recover`.

`commands/recover_believes_a_cut_off_empty_server.py` shows it, and is expected to fail.
