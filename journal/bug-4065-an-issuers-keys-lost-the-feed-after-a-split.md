# Bug 4065: an issuer's credentials could not read the feed after a split

Status: fixed. Found by a tester of the operator's tools.

Once a shard with reports had split, `feed` and `export` failed for everyone whom an issuer had certified, with "these credentials last longer than their issuer may give".

A page of a closed shard asks its children for alarms, as the caller but without its limits. That dropped the expiry too, so the check saw an issued key that never ends. The question now keeps every limit but the regions, the vehicles and their first reports.

`access/issuers_credentials_cannot_read_the_feed_after_a_split.py` is broken without the fix.
