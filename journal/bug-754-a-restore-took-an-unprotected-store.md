# Bug 754: a restore took a store that a server could destroy

Status: fixed.

Only `archive set` made [the probe](guarding-the-archive.md#deletions). `restore` and `upgrade --finalise` also have the root sign for a store, and now make it too.

The case is `archive/restore_takes_an_unprotected_store.py`.
