# Bug 831: a revoked admin removed a server, through one that was cut off

Status: fixed in part. Found by a tester of untried leads.

A removal needs no quorum. A server that was cut off during a revocation took one from that admin, and it spread when the link healed.

A server now takes a removal only if, within 3 s, it has checked in with the control group's leader, or a peer in another site has shown that it knows nothing more. Otherwise it asks its peers, and tells the caller to try again, which `remove` does.

Two sites that are cut off together still take one. They cannot tell that from the loss of the rest, which is when a removal is needed most. A check-in's answer is dated when it is read, so one that waited through a pause counts too.
The cost is that the last site left cannot remove anyone. It has too few servers to go on without `unsafe-recover` anyway.

One test in `unsafe_recovery.rs` made its three removals at servers that were alone. It now makes them at pairs, and checks the same.

The case is `commands/a_revoked_admin_removes_a_server.py`, which is open with `two-sites`.
