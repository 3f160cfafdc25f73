# Bug 196: more commands believed a removed server

Status: fixed.

Found by a tester of the root key's commands.

A server had been removed from another copy of the folder, and ran on, as in bug 166. `enroll` failed, since no shard answered that server. `credential list` showed a revoked reader as valid. `status` showed a healthy group as stalled, and suggested removing sound servers.

`enroll` learned of the removal, and then connected anew. It now keeps the connection. `credential list` takes the latest directory. An enroller's `enroll`, `register` and `status` have no root key, and so no survey.
They now keep away from a server that most of the others have as removed. `status` looks for one only when its verdict is `stalled`.

The cost is one more call at each server for those commands, which takes 2 s if one is silent.

`commands/removed_server_is_believed.py`, in `testing/reproductions`, shows it.
