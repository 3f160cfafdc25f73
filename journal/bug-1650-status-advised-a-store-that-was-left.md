# Bug 1650: `status` advised a store that had been left too

Status: fixed. Found by a tester of restores.

The survivors had missed two moves, and only the authority's folder had the note of the second. `status` advised the store in between, `archive set` took it, and a revoked van was served.

`unsafe-recover` now follows [the whole trail](bug-1465-a-roll-still-revives-a-credential.md), and refuses. So does `archive set`, in case the recovery was made from another copy of the folder.

The case is `histories/recovery_returns_to_a_store_left_without_a_note.py second`.
