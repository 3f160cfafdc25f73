# Bug 1132: an erased result stays in a restored group's first checkpoints

Status: fixed. Found by a tester of bug 890's fix.

A vehicle has a command's result, and the group is restored. `erase --now` succeeds, but each server's `restored/` folder under `servers/` in the group's folder still has the result.

The restore wrote those checkpoints, and no erasure reaches them.

They are needed only until the bootstrap, after which a wiped disk copies its shards from its peers. So `bootstrap` deletes those in the group's folder, and each server deletes its own once the group has begun.
`erase` deletes them from the group's folder too, for groups that an earlier release restored. A service may be unable to write beside its configuration. It then logs a warning, and `erase --now` fails and names the folder.

The case is `mailboxes/erased_result_stays_in_first_checkpoints.py`.
