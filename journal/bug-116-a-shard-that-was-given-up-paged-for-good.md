# Bug 116: a shard that had been given up paged for good

Status: fixed. Found by review of earlier fixes.

Once `unsafe-recover` had given up a shard, `wrenfield_shards` still counted it. So `WrenfieldNotAcknowledging` could never end, and a later outage would have paged nobody. That alert also
silences `WrenfieldShardUnreached` and `WrenfieldServerSilent`.

The metrics knew nothing of shards that are given up, which came with the fix of bug 30.

Such a shard now has a leader again (bug 121), so the alert ends. `wrenfield_shards_given_up` raises a ticket instead.

`commands/five_lost_blocks_every_recovery.py` checks the metrics, and a case in `deploy/alerts.test.yml` the ticket.
