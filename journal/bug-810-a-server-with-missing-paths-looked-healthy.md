# Bug 810: a server that could not reach some peers looked healthy

Status: open for routes, and fixed in `status`. Found by a review of the limits in the guides.

A firewall kept one server from the holders of a far site's shard. `status` said `healthy` until a vehicle's route moved there, and that vehicle got no acks.

A server judges itself by its nearby shards and by its own traffic. But it dials every peer, and counts its connections. `status` now fails the `service` claim of a server that has fewer than there are peers which have been up for long enough to connect.

The server's own `/v1/health` still says `healthy`, so it stays in the routes. It cannot tell a missing path from a dead peer, and if it left for either, one dead site would empty the routes.
Nor does `status` notice with credentials that cannot read each server's counters.

`answers/server_without_some_paths_looks_healthy.py` shows the fix, and `stalls/server_without_some_paths_keeps_its_routes.py` what is left.
