# Bug 1345: an unsafe recovery ignored a move that only the folder had noted

Status: fixed. Found by a tester of bug 886's fix.

The archive moved while its old store was away, and two servers missed that. After an unsafe recovery on those two, the group used the old store and served a revoked van. Only `restore` read the folder's note.

`unsafe-recover` now refuses, and gives the `recover --archive` that tells the survivors of the new store. To write the note late would have failed whenever the old store was still away.

The case is `histories/recovery_returns_to_a_store_left_without_a_note.py`.
