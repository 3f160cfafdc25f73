# Bug 73: `feed --cursors` missed the expiry of a shard that had been empty

Status: fixed. Found by the review of 7bb62ac.

If a shard had no reports at one run, the next run skipped whatever had expired in between, and exited 0.

The command asked nothing of an empty shard, so its cursor stayed at "the oldest that is kept", which moves on by itself.

It now asks each shard at least once, and saves the cursor that it is given. That costs one call for each idle shard.

`answers/feed_misses_expiry_of_an_empty_shard.py` shows it.
