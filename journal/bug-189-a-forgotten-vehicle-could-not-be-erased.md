# Bug 189: a vehicle that a given-up shard had forgotten could not be erased

Status: fixed.

Found by a tester of the archive.

A shard with no backup was given up. `erase` of one of its vehicles always failed with "shard 0 lost all five replicas", and the reports stayed in the store.

The command has a way for this case, but the API first looked the vehicle up, to check the count, and passed on the refusal.

With `all`, the API now needs no count from a shard that has been given up, since that will save no more reports. The purge then finds them among the strays, as of [bug 188](bug-188-a-given-up-shard-salvaged-what-it-never-counted.md).

`given_up_shard_keeps_erased_reports.py no-backup` shows it.
