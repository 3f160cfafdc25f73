# Bug 116: a shard that had been given up paged for good

Status: fixed.

Once `unsafe-recover` had given up a shard, `wrenfield_shards` still counted it. So `WrenfieldNotAcknowledging` could never end, and a later outage would have paged nobody. That alert also
silences `WrenfieldShardUnreached` and `WrenfieldServerSilent`.

The metrics knew nothing of shards that are given up, which came with the fix of bug 30.

The counts of shards now leave them out, and `wrenfield_shards_given_up` raises a ticket instead. `status` still says `stalled`.

`commands/five_lost_blocks_every_recovery.py` checks the metrics, and a case in `deploy/alerts.test.yml` the ticket.
