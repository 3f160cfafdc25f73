# Bug 1464: `recover` hid an unnoted move

Status: fixed. Found by a tester of bug 1345's fix.

A plain `recover` gave the survivors' old store a new epoch, so `unsafe-recover` took the folder's note for an old one, and a revoked van was served.
The note now also stands while that store is yet to be confirmed by `archive set`.

The case is `histories/recovery_returns_to_a_store_left_without_a_note.py recover`.
