# Bug 1520: an unsafe recovery missed a store that followed `archive off`

Status: fixed, given a copy of `authority/` from after the `archive set`. Found by reading, and shown on real processes.

Two servers missed both `archive off` and the `archive set` of a new store. After an unsafe recovery on those two, `status` said to turn the archive off again. The new store's backups were never read, so a revoked van was served.

The old store's note said only "off", and a group with no store has nowhere to note its next. A new store needs the root key, so the authority's folder now takes that note, and [the trail of moves](bug-1465-a-roll-still-revives-a-credential.md) follows it.
That also covers survivors that missed the group's first store.

The case is `histories/recovery_returns_to_a_store_left_without_a_note.py` with `off` and `first`.
