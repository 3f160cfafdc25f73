# Bug 165: a stale folder gave new vehicles a handshake key that had ended

Status: fixed.

Found by the matrix of commands and folders.

After a `rekey --fresh`, `enroll` from an earlier copy of the folder wrote the handshake key of that copy into a vehicle's credentials. A vehicle trusts that key until it has learnt a later one.
So whoever had stolen a server before the rekey could pose as the group to a vehicle that was enrolled after it.

The key came from the folder alone. `enroll` and `enroll --replace` now take the latest that any server shows, if this root has signed it for vehicles. With no group in reach, the folder's is still all that there is.

The cost is that `enroll` with the root key first asks every server, and waits 2 s for one that is paused.

Every row in `tests/processes/folder_matrix.rs` that enrols checks the key, such as `after_keys_have_been_issued_replaced_and_ended`.
