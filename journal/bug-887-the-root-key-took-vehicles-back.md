# Bug 887: the root key took vehicles back to the old group

Status: fixed where a store shows the restore, and otherwise a limit. The command [warns](flagging-what-nothing-can-know.md), and the old group's reports are [written out](reports-that-a-restore-leaves-behind.md). Found by a tester of the ways back.

After a restore, `rekey --fresh` with the old `--dir` gave the old group a later key than the new one's. A van that met the old group then trusted only that. Nothing but a line in the guide guarded this.

`restore` now leaves a note in the `authority/` that it read. That folder then signs no series and no root for the old group, and says which file to delete if the restore was abandoned.
Another copy of the folder has no such note, and `--yes` let it sign. So `rekey --fresh`, `recover`, `unsafe-recover` and `root` now have a server read the store's note, check the root's signature on it, and refuse.
A store that cannot be asked does not hold up a cure, and nor does a stolen root's note hold up `root roll --stolen`.
If the old group has no store that the restore wrote to, nothing that such a copy can reach has changed, so no rule can refuse it.

The cases are `histories/root_key_is_used_on_a_restored_group.py` and `histories/other_copy_of_the_root_key_is_used_on_a_restored_group.py`. The second with `disks` shows the warning, and the file.
