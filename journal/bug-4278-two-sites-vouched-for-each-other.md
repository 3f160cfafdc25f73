# Bug 4278: two sites that restarted together took a revoked admin's calls

Status: fixed. Found by a tester of the fixes to access.

Two neighbouring sites were down while an admin was revoked, and came back together. Every link was sound, but the other sites were 60 ms away. In each of three restarts the revoked key read reports and revoked a van.

The rule of [bug 4060](bug-4060-revoked-keys-acted-through-a-restarting-server.md) took the first two peers that matched, if one was in another site. The nearest peers answer first, and they are the likeliest to have missed the same news.

A server now hears out all the peers that it asks for the time: those that share a log with it, and up to 15 from across the group. The control group's word still ends the wait at once.
Peers that stay silent are awaited for 3 s, and only then does the old rule apply. An answer that shows a later directory begins those 3 s again, for up to 30 s, so a slow copy is awaited too. No message changes, so it holds beside 0.4.0's servers.

| Rule that we did not take | Why |
|---|---|
| Only the control group's word | A restart would stop a server's reads for as long as that group is down, though its shards have quorums |
| Only a peer that itself knows may vouch | It needs a new field, so it would wait for group version 5. After a blackout nobody knows, so it needs another rule too. And a peer that has been running may have been cut off |
| Most of the servers | Three of five can have been down. And a region that is cut off would get no reads back after a restart |

The cost is up to 3 s of 503 after a start, if a peer is down and the control group has no leader.

What is left is the threat model's exception: servers of two sites that hear nobody who knows for 3 s are cut off, and take the key as they would if they had been running.
And if `credential revoke` said that the control group had yet to record it, a leader that is elected among servers that missed it vouches for the old list until it hears from a peer.

`access/two_sites_that_restart_together_take_a_revoked_admin.py` is broken without the fix. The tests in `server/src/context/vouchers.rs` show each wait.
