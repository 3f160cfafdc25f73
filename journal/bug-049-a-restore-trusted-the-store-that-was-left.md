# Bug 49: `restore --in-place` trusted a store that the group had left

Status: fixed. Found by the review of 7bb62ac.

The archive moved after a cold copy. The restore read the old store's backups, so a revoked vehicle got in and erased reports came back.

The copies name the old store, and nothing there said that it was out of date.

`archive set` and `archive off` now leave a note, `group-ID/left`, in the store that they leave. Both kinds of restore refuse backups that are older than such a note, and say which store to give as `--from`. If the old store cannot be written to, the command says never to restore from it.

`a_cold_copy_takes_its_revocations_from_the_store_that_the_group_had_moved_to` shows the refusal and the way forward, and `cold_copy_trusts_the_store_that_was_left.py` does so for an erasure.

The first fix missed a store that was left before it had any backup. `restore` then offered `--revoked`, which would have undone the later erasures. It now names the next store
there too, as the script's case `no-backups` shows.

Two more ways round it remained. `--revoked` turned the refusal into a warning, and the refusal itself suggested that option; an erased van's 10 reports then came back. And with several stores,
one that was left with no backup was overlooked if any other had one. A move is now refused with or without `--revoked`, and a store that gave no backup is overlooked only if
the next one was given too, or no root shard lacks a backup. If the next store is lost, give it as `--from` all the same, with `--revoked`. The Rust test above shows both refusals.
