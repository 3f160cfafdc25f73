# Bug 4380: a purge deleted the tails of a shard that an unsafe recovery had forgotten

Status: fixed. Found by reading, while fixing [bug 3600](bug-3600-a-segment-that-tails-have-in-part.md).

If the survivors are from before a split, the children's objects stay in the store, and a purge writes them again without the erased reports. But it deleted all of the children's tails, which had the only copies of their last one to three days.

**Fix.** The root's sweep, which looks after those folders, writes each tail again in the same way. No log is left to name the new one after, so its name has a fixed mark, and the root's count of erasures. A restore writes its reports to `left-behind/`. Each purge reads and sends those tails again, until they expire.

**Test.** `archive/purge_deletes_a_forgotten_shards_tails.py`.
