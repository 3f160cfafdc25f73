# Bug 4054: `link_is_back` left a result waiting

Status: fixed. Found by a tester of vehicles.

A parked van that had lost coverage with a result unanswered sent nothing for up to five minutes after `wrenfield_link_is_back`. Only the vehicle was told, and the inbox has its own back-off.

The vehicle now keeps that news until its inbox has seen it, in `next_deadline` and `poll_transmit`. A second call for the inbox would have left every program that drives a bare `Vehicle` with the bug.

The test is `a_result_goes_at_once_when_the_link_is_back`.
