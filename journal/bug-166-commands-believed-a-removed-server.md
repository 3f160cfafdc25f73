# Bug 166: commands believed a removed server that still ran

Status: fixed.

Found by the matrix of commands and folders.

An admin removed a stolen server from another machine, and it went on running. It was first in the folder's list, and it is told nothing, so commands took its frozen directory for the group's.
`add` gave out an id that was taken. `unsafe-recover` said to mend the network, and could not be made to go on by doing so.

Only `rekey --fresh` kept away from a server that most others have as removed. That is now one step, `Survey::agree`, for the commands that use the root key, and `credential` takes the latest directory.
A server also no longer has a say in whether it has been removed. With three others lost, its own word had tied with that of the one that was left.

The cost is one more call at each server for each such command.

`after_an_admin_has_removed_a_stolen_server`, in `tests/processes/folder_matrix.rs`, shows it.
