# Bug 886: a store that was left without a note undid a revocation

Status: fixed, given a copy of `authority/` from after the move. Found by a tester of the ways back.

The archive moved while the old store was away, so that got no note. A later restore from it took its stale backups for the latest, and served a revoked van. Only a warning at the move guarded this.

A store that is gone for good must not keep the group there, so the move still goes on. The note now goes into the authority's folder, which a move to a new store needs anyway, and `restore` reads it there.

A copy of the folder from before the move, beside a store that took no write since, is exactly what a disaster before the move leaves. So no restore from only those can know. Any disk from after the move tells it.

The case is `histories/store_is_left_without_a_note.py`. What no rule can refuse is shown by it with `copy`, which is expected to fail.
