# Bug 82: a site that was added after a rekey paged for good

Status: fixed. Found by the review of 7bb62ac.

`WrenfieldRekeyPending` fired on a healthy group until somebody rekeyed again.

The alert compared the ids of the shards' last rekeys, and a new shard has had none.

A shard's ledger now has the time of its last rekey or, if it has had none, of its first report (`wrenfield_shard_keys_since_seconds`). A shard with no rekey counts only if it was taking reports before the others had theirs. Checkpoints are of version 19.

Two cases in `deploy/alerts.test.yml` and `answers/new_site_pages_for_rekey.py` show it.
