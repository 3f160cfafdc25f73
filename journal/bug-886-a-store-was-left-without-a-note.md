# Bug 886: a store that was left without a note undid a revocation

Status: fixed. Found by a tester of the ways back.

The archive moved while the old store was away, so that got no note. A later restore from it took its stale backups for the latest, and served a revoked van. Only a warning at the move guarded this.

A store that is gone for good must not keep the group there, so the move still goes on. The note now goes into the authority's folder, which a move to a new store needs anyway, and `restore` reads it there.

A copy of the folder from before the move, beside a store that took no write since, is exactly what a disaster before the move leaves. So no restore from only those can know. Any disk from after the move tells it.

**Second fix.** Since no restore can know, the move is refused, unless it has `--abandon-store`. `--yes` does not do that, since scripts give it for other questions. `archive off` is the same.
Even then, a restore that has [the operator's list](one-list-of-endings.md) keeps the later endings. With the flag, an old copy of the folder and no list, it remains a limit.

The case is `histories/store_is_left_without_a_note.py`, also with `copy`.
