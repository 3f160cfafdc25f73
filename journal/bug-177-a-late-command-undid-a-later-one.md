# Bug 177: a late copy of a command undid a later one

Status: fixed.

A tester of the clients found it. One link between two servers lagged by 1.8 s. A tracker was revoked and given a new key, both calls returned, and it was then revoked again.
In the other order, a revoked key saved reports. A retention that had been turned off came back in the same way, which would delete reports.

A server sends a command again by another way after 350 ms. The first copy could arrive at any later time, and a leader carried out each copy that it got.

A leader now carries out a revocation, a new key, an erasure or a change of the directory only under a permit. A permit is good for that leader's term and for 3.5 s by its own clock, and the leader remembers its reply for that long.
The caller takes only a reply under its latest permit, so once it has one, no copy can act. Nothing is stored in a log.

A tester then broke that fix in two ways. A server gave up on a call while its permit was still good, so a copy could act after the repeat at another server. It now waits until its last permit has run out.
And the second round trip kept a server whose links lagged by 1.2 s from ever finishing. That wait gives it the time, and the command line now leaves a server that is slow to say that it is waiting.

Each such command costs one more round trip to the leader, and the format of frames changes. A call may now take 7.5 s to say that it is waiting. One that got no answer at all may still take effect, as with any HTTP request.

`late_command_undoes_a_later_one.py`, `late_command_brings_back_a_retention.py`, `command_that_timed_out_acts_later.py` and `command_stays_with_a_lagging_server.py` were broken before these fixes, and hold after them.
