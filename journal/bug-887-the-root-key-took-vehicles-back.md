# Bug 887: the root key took vehicles back to the old group

Status: fixed. Found by a tester of the ways back.

After a restore, `rekey --fresh` with the old `--dir` gave the old group a later key than the new one's. A van that met the old group then trusted only that. Nothing but a line in the guide guarded this.

`restore` now leaves a note in the `authority/` that it read. That folder then signs no series and no root for the old group, and says which file to delete if the restore was abandoned.
Another copy of the folder cannot know. It is stopped only by the note in the store, if the old group has one.

The case is `histories/root_key_is_used_on_a_restored_group.py`.
