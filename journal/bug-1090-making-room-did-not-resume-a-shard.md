# Bug 1090: making room did not resume a shard

Status: fixed. Found by a tester of new fixes. No release had it.

One disk was full, and then a site with two voters went down. Reads stopped, and making room brought back neither reads nor acks.

The first fix of [bug 806](bug-806-one-full-disk-stopped-shards-after-a-power-cut.md) had marked the full voter away. Three others must save its return, and two were left. That is [bug 813](bug-813-two-fail-as-a-third-returns.md), but for as long as a disk is full.

To lift the mark with fewer loses entries in the model. To mark only a voter that has missed more than fits would merely delay the stall. So a full voter is no longer marked away, and bug 806 has another fix.

The case is `stalls/full_disk_then_a_lost_site_stops_shards.py`.
