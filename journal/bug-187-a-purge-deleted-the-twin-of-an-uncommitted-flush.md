# Bug 187: a purge deleted the lost history's twin of a flush that was never committed

Status: fixed.

Found by a tester of the archive.

A leader and one follower were cut off, logged a flush, and went down. The other three saved 40 reports, archived them under that flush's number, and were lost. After an unsafe recovery, `erase --now` of one van deleted that object whole, with the only copy of another van's 20 acknowledged reports.

A cut records which flushes are known to have been committed, but only a salvage looked at that. To a purge, every object from before the cut was the shard's own, and so had nothing that the listed segments lacked.

An object that ends with an unsettled flush is now the shard's own only if the listed segment has the same term. Otherwise it is a stray, which a purge writes again. The cost is that a spare upload of such a flush may be kept until its reports expire.

`purge_deletes_the_twin_of_an_uncommitted_flush.py` shows it.
