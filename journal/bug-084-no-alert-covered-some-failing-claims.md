# Bug 84: no alert covered some of the claims that `status` makes

Status: fixed. Found by the review of 7bb62ac.

This was found by reading. Nothing fired for redundancy that stayed unproven, for a closed shard with no leader, or for a quiet server that packets had stopped reaching. No alert used `wrenfield_server_claim`.

`WrenfieldRedundancyUnproven`, `WrenfieldClosedShardDown` and `WrenfieldQuietServerSilent` now do. `WrenfieldServerDegraded` and `WrenfieldShardDegraded` take whatever other claim fails for long. A server that has never had traffic still raises nothing: it cannot be told from one that no vehicle is near, and `status` does not object to it.

Three cases in `deploy/alerts.test.yml` show it.
