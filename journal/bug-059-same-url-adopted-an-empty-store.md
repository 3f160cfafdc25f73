# Bug 59: the same URL adopted an empty store

Status: fixed. Found by the review of 7bb62ac.

An archive was paused, its address was pointed at an empty store, and `archive set` accepted that without asking.

The command compared nothing if the URL was unchanged. Its probe also marked the store before any check, after which servers took every object for
missing.

The command now compares the store with the manifests whenever the archive is paused or the mark is absent, and marks it only after the checks and any
question. So resuming costs a listing of each shard.

`same_url_adopts_an_empty_store.py` shows it.
