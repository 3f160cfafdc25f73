# Bug 188: a given-up shard salvaged reports that it had never counted

Status: fixed.

Found by a tester of the archive.

A shard lost all five replicas while the store had an object that its backup did not count. Once it had been given up, `erase --now` said that a van's bytes were gone, while the feed and the store kept 20 of its reports. With no backup, `feed` ended with 15 of 75 acknowledged reports and no error.

The shard begins again with a last flush, which is lost, and which stands for all that came after the backup. The lost log had given that number to a real flush, whose object was taken for the shard's own and salvaged. That closed the gap of which readers are told, and listed reports beyond the counts by which an erasure goes.

The log is now cut before that flush, so that it has a mark of its own. Later objects are then a lost history's. They are not salvaged, and an erasure of all a vehicle's reports reaches them. The cost is that the feed no longer gives that one flush. Its reports stay in the store, as those of later flushes did already.

`given_up_shard_keeps_erased_reports.py` and `salvage_hides_a_given_up_shards_gap.py` show it.
