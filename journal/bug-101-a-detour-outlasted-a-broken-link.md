# Bug 101: a detour outlasted a broken link

Status: fixed. Found by the review of 7bb62ac.

After a link had been down for 4 s, its two ends sent each other their Raft replies through third servers for ever, and acks waited for those.

A server that gets a relayed message answers by a relay too, in case the link is broken one way. That was remembered by peer. Two servers that each followed a shard of the other's kept renewing it.

It is now remembered by log. A leader with a quorum never relays, so the return route lapses 2 s after the last relayed request.

`a_link_that_was_cut_is_used_again`, in `simulation/tests/stalls.rs`, shows it.
