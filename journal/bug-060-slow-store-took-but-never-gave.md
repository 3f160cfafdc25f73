# Bug 60: a slow store took history and never gave it back

Status: fixed. Found by the review of 7bb62ac.

At 6 Mbit/s every upload worked, no query of large reports was answered, no purge ended, and `status` said `healthy`.

Every read had 2 s, whatever its size, while an upload had 30 s for each 8 MiB. The sampler read only the start of an object.

A read now has 30 s for each mebibyte, for as long as the store answers a small request beside it. What comes after the query's deadline is cached, so
the next try gets further. A range that a query has failed to get is tried again with each sample, and `status` names its object meanwhile. A silent
store now fails a read after 2.5 s instead of 2 s. A read that hangs in a store which answers other requests holds its slot for 30 s or more.

`slow_store_takes_but_never_gives.py` and `store_gives_only_small_reads.py` show it.
