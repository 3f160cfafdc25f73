# Bug 102: the lead was handed to a server that could not win

Status: fixed. Found by the review of 7bb62ac.

When only one server could reach a majority, it kept handing each shard back to its preferred leader, and the shard stopped each time.

A leader knew only its own links. It also counted the terms that it had led as terms that elected nobody, and so waited longer before each election. And a candidate that too few could hear
still held off weaker claims.

A server that does not hear some neighbours now names them after each latency probe. A leader hands over only to a voter that is linked to a majority, whatever the reason for the transfer.
Winning ends the back-off, and an unanswered candidate does not back itself. The new message changes the format of frames, and costs a few bytes a probe while any neighbour is silent.
A link must be silent for 2 s before that is known, so one transfer may still fail within that time.

`the_lead_is_not_handed_to_a_server_that_cannot_win`, in `simulation/tests/stalls.rs`, shows it.
