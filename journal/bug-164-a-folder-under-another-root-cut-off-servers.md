# Bug 164: a folder under another root cut off servers and readers

Status: fixed.

Found by the matrix of commands and folders.

The root had been replaced and retired, and an operator used a copy of the folder from before that. `credential issue` succeeded, and wrote over a working key with one that the group refused, so the server or
the reader was cut off. `add` made a server that never joined. `rekey --fresh`, `recover` and `restore --in-place` said to run them again, which could never help. A roll that had changed the folder and not yet the group gave
an error with no next step.

No command compared the folder's root with the group's. Each now does, by the chain of rollovers, which no thief of a server can forge. If they differ, it stops and names `root roll`.
`credential issue` and `restore --in-place` still go on when it is the group that is behind, since the roll may be waiting for them.

`after_the_root_has_been_replaced_and_retired` and `after_a_roll_that_never_reached_the_group`, in `tests/processes/folder_matrix.rs`, show it.
