# Bug 824: `remove` in one group removed a server of another

Status: fixed. Found by a tester of operators' tools.

`remove 6 --credentials ... --api ...` named a staging group, while `--dir` was production's. It noted the removal in production's folder, whose next `rekey --fresh` removed a sound server for good.

Only a few commands compared the folder with the group. The comparison is now in `Target::connect`, which every command goes through. It needs no server, since credentials name the one group whose servers they believe.
Commands that go on when the group is out of reach make it too.

Readers and scrapers are excused, since they change nothing. So is a credential other than an admin's that was issued in the folder's group, and has followed a restore by its `group.id`.
The cost is that an admin who kept the old `founding.json` after a restore must take the new one. `status --config` ignored `--credentials`, and now refuses the two together.

The case is `commands/remove_in_one_group_removes_a_server_of_another.py`.
