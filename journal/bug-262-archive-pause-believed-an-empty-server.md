# Bug 262: `archive pause` believed an empty server that was cut off

Status: fixed.

Found by a tester of the fix of [bug 225](bug-225-other-commands-believed-an-empty-server.md).

Server 1 had an empty disk, and could reach the operator but not its peers. `archive pause` failed with "the group has no archive", since every form of `archive` began from the status of the first server that answered.

They now ask last any server whose directory is behind most others'. They do not prefer the latest, which a thief could claim to have. The cost is a call to each server, and 2 s if one is silent.

`commands/pause_believes_a_cut_off_empty_server.py` was broken before the fix, and holds after it.
