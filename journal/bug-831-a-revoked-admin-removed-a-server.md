# Bug 831: a revoked admin removed a server, through one that was cut off

Status: fixed, but for the 3 s for which a check-in counts. Found by a tester of untried leads.

A removal needs no quorum. A server that was cut off during a revocation took one from that admin, and it spread when the link healed.

A server now takes a removal only if, within 3 s, it has checked in with the control group's leader, or a peer in another site has shown that it knows nothing more. Otherwise it asks its peers, and tells the caller to try again, which `remove` does.

Two sites that are cut off together still took one. They cannot tell that from the loss of the rest, which is when a removal is needed most. A check-in's answer is dated when it is read, so one that waited through a pause counts too.
The cost is that the last site left cannot remove anyone. It has too few servers to go on without `unsafe-recover` anyway.

One test in `unsafe_recovery.rs` made its three removals at servers that were alone. It now makes them at pairs, and checks the same.

**Second fix.** From group version 4, a peer's word is enough only for a removal that the root key has signed, which `remove` does whenever it has that key. An admin alone needs the control group's.
The signature names the last `recover`, which can take a removal back, so it cannot be used again after one.

**Cost.** After a blackout from which a server does not return, the control group has no leader, so freeing the shards now needs the root key.

**Limit.** A server that checked in under 3 s ago takes an admin's removal, though it may have been cut off since. To put each removal through the control group's log would end that, but would let a stolen leader hold up its own.

The case is `commands/a_revoked_admin_removes_a_server.py`, also with `two-sites`.
