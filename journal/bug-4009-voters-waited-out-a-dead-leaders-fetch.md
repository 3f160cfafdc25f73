# Bug 4009: voters waited out a silent leader's checkpoint

Status: fixed. A tester of the core found it, by pausing a leader just after a flush, with light voters.

Both light voters were copying that leader's checkpoint, and a stalled copy is given up only after 10 s. They ignored the next leader's offer meanwhile, so the shard had two voters that could take entries, and acknowledged nothing for 13 s. Two voters that return from an absence meet the same.

A replica now fetches from each leader that offers, without waiting for the last, and takes the first checkpoint that arrives. To shut the old socket would have needed a way to interrupt a thread of the disk's, in the simulation too.

The price is that the abandoned fetch runs on, and may bring a second copy from another holder, which is dropped.

The test is the simulation's `silence::voters_that_were_fetching_from_a_silent_leader_fetch_from_the_next`. Its first form passed without the fix: the two voters' requests were never in flight together, until the leader's frames were made to arrive late.
