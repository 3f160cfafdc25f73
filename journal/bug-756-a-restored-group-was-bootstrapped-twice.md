# Bug 756: a restored group was bootstrapped twice

Status: fixed. Found by an independent check.

A restored group lost every disk, and `bootstrap` was run from a copy of its folder that was taken before the first. It began again from the restore, and in time wrote over its own backups.
The guard for bug 663 is in `archive set`, which a restored group never needs.

`bootstrap` now refuses if a founding store has a backup or a footprint of the group. If it cannot read that store it asks, so a machine with no way to the store can still go on.

Two restores of one group could also both be bootstrapped, and share out the fleet (bug 757). `bootstrap` now asks if the store has a backup of another group of this root whose key is no earlier. Restores into different stores cannot see each other.

The case is `histories/restored_group_is_bootstrapped_twice.py`.
