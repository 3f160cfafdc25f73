# Bug 230: a purge deleted a kept copy that it had read wrongly

Status: fixed. Found by review of the fix of [bug 191](bug-191-a-purge-deleted-what-a-later-cold-copy-listed.md).

A group went back to the earlier of two cold copies, and purged one van while the store gave wrong bytes for a while. It then went back to the later copy, and 20 reports that nobody had erased could not be read.

An object that only the later copy listed was deleted when it read as damaged, since the shard had its reports. But the shard's own go with the second restore, and one bad reading does not show damage.

Such an object is now treated like a stray. The purge waits, and `status` asks for it to be put back or deleted, unless another version of the same flushes can be read. The cost is that one which really is damaged now needs an operator, even if it is only an upload that was garbled on its way. Seed 9 of the storm of restores meets two such uploads. The storm now deletes a damaged object when `status` asks for that, and the purge must then end.

`purge_deletes_a_kept_copy_that_it_misreads.py` failed without the fix.
