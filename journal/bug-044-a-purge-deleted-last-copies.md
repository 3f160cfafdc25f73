# Bug 44: a purge deleted the last copies of other vehicles' reports

Status: fixed. Found by the review of 7bb62ac.

An unsafe recovery gave up a segment that the store had. Erasing any vehicle of that shard then deleted those objects, and 60 reports of other vehicles with them.

The sweep deleted every object that was not listed, if its flushes' numbers were ones that a purge covered. Objects with later numbers, and those of children that a restore had undone, kept erased reports for good.

Such an object is now a *stray*, and is judged by what is in it (`storage/src/archive/strays.rs`). A purge writes it again without the erased reports, reads that back, and only then deletes it. It expires by its own dates. A root does the same in the folders of shards that no longer exist. A segment's id carries a mark of the last cut of its log, so an object's name says whose it is. [The rule](whose-is-what-in-the-store.md) has the rest.

A lost history numbered its reports differently, so an erasure takes all that such a history has of that vehicle. It costs a purge one reading of each stray's index, and each sweep one of its footer if retention is on. The group does not serve strays: they are Parquet files for an operator to read.

`purge_deletes_last_copies.py` shows it. In the simulation, `a_lost_historys_reports_stay_in_the_store_until_they_are_erased_or_expire` shows both halves.
