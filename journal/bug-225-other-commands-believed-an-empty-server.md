# Bug 225: other commands believed the first server that answered

Status: fixed.

Found by review of the fix of [bug 218](bug-218-recover-believes-a-server-that-knows-no-archive.md).

Server 1 had an empty disk, and could reach the operator but not its peers. `quota --reports-per-s` then put the backlog back to its default, and `autosplit --min-reports-per-s` switched splitting on again.
`root roll` did not see that the group had gone back to snapshots, and did not leave it for the restore to tell.

Each took the founding directory, which is all that such a server has, for the present one. They now go by the latest directory of all the servers, and `root roll` by the statuses of several, as `recover` does.

By reading, five more steps did the same, and were changed in the same way, with no test of their own:

- `revoke --unregistered` would miss the shards of sites that had been added.
- `rekey --fresh` would not see that the group is a rehearsal.
- `root retire` would not check the certificates of servers that had been added.
- `remove` would not ask before it gave up a server that had been added.
- `archive set` and `archive off` would look only among the founding servers for one to note that a store is left.

The cost is a call to each server, and 2 s if one is silent. Commands that only show something, such as `status` and `retain`, still give one server's view.

`commands/first_server_is_cut_off.py` and `commands/recover_believes_a_cut_off_empty_server.py roll` were broken before the fix, and hold after it.
