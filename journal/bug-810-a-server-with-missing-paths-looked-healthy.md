# Bug 810: a server that could not reach some peers looked healthy

Status: fixed. Found by a review of the limits in the guides.

A firewall kept one server from the holders of a far site's shard. `status` said `healthy` until a vehicle's route moved there, and that vehicle got no acks.

A server judges itself by its nearby shards and by its own traffic. But it dials every peer, and counts its connections. `status` now fails the `service` claim of a server that has fewer than there are peers which have been up for long enough to connect.

That left the server in the routes, with no acks for that vehicle. It cannot tell a missing path from a dead peer, and if it left for either, one dead site would empty the routes.
So it now serves the vehicle, and `healthy` is true. It already sent such requests through another server of its site, but it may have none, or the firewall may be the whole site's.
If it has heard from none of a log's holders for 1.5 s, it also tries the servers of other sites that it does hear. A request is still passed on only once.

The cost is an extra hop, and three timeouts every 30 s while it tries the direct way again.

`answers/server_without_some_paths_looks_healthy.py` shows the fix of `status`. `stalls/server_without_some_paths_keeps_its_routes.py` and `if_its_whole_site_reaches_none_it_goes_through_another_site` show the rest.
