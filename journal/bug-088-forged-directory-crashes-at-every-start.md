# Bug 88: a forged directory crashed honest servers at every start

Status: fixed. Found by the review of 7bb62ac.

A stolen server listed one more shard, whose first voters were all 0. Its holders aborted on hearing that. The others saved it, and told it to them again whenever they started, so `recover` could not cure it.

The check of a directory compared the first voters of the founding shards, and never looked at those of later ones. Raft takes the id 0 to mean nobody, and nothing kept it out of the list of members either.

Every placement's first voters and target must now be five different ids above 0, and so must those of a child that a parent names. No member may have the id 0, and `PUT /v1/servers/0` is refused.

`a_forged_directory_is_refused_and_a_fresh_rekey_is_all_that_is_needed` has three more forgeries. `no_directory_that_a_server_takes_crashes_it_and_recovery_undoes_each` changes
directories at random, and follows each one that passes the check through a restart and a recovery. Of 480 seeds, run once, none crashed a server.

Other messages were also garbled at random and given to a live group, about 4.6 million of them in one run, leaving out Raft's own. One overflowed a sum over a peer's inventory, which only a debug build
stops at, and that is mended. That run is not among the tests.
