# Bug 740: one outage was taken for a crowd

Status: fixed. Found by storm 410562 at ca82dddf, in which a vehicle still held 4 reports 15 s after the last fault.

After three silences in quick succession, a vehicle takes the network to be [crowded](crowded-networks.md), and a retry waits up to 8 s for the next report. One outage was meant to count as one silence.
But while a shard is down, some servers say Busy and others say nothing, and each Busy ended a silence. This vehicle counted four in an outage of 7 s.

It then sent only three packets in 15 s. The first went to a server that was cut off. The other two got no answer either, on a radio that mishandles a tenth of all datagrams.

A vehicle now counts at most one silence until an answer says that something is saved. The test is `one_outage_is_not_taken_for_a_crowd_though_refusals_break_its_silence`.

A poor radio can still pass for a crowd, as that entry says, so a storm can still fail in this way if its vehicle is unlucky enough.
