# Bug 811: two `rekey` at once paged for a healthy group

Status: fixed. Found by a tester of operators' commands.

Shards committed the two in different orders, and `WrenfieldRekeyPending` compared only their last ids.

Ids are random, so the greatest would hide a missed rekey. A digest of the set would differ for a site that was added later.
So each shard gives its last eight as `wrenfield_shard_recent_rekey`, and the alert is quiet if every shard has had every other's last.

`deploy/alerts.test.yml` has both orders, and a shard that has missed one of the two.
