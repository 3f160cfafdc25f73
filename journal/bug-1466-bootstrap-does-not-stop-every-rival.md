# Bug 1466: `bootstrap` does not stop every rival

Status: fixed in part. Found by a tester of bug 1131's fix.

A rival that had moved its archive never read the note that was to stop it. `bootstrap` now refuses if the rival has left the store.

A rival that replaces its root while its paused store is away still goes unseen, since nothing writes `root-N` later. Its servers could, which has not been tried.

The cases are `histories/rival_is_not_stopped.py` with `moved`, and with `away`, which is expected to fail.
