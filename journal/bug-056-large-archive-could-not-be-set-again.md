# Bug 56: a large archive could not be set again

Status: fixed. Found by the review of 7bb62ac.

With 18,000 objects in each of five shards, `archive set` always timed out. So the archive stayed off after `pause`, and unreadable after `recover`.

Every server listed all of its shards' folders within one call of 8 s.

Only each shard's leader lists it now, on a thread of its own, and the command polls for the count. So no call waits for a listing. The probe has a
new step, `compare`.

`large_archive_cannot_be_set_again.py` shows it.
