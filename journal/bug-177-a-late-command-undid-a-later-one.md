# Bug 177: a late copy of a command undid a later one

Status: fixed.

A tester of the clients found it. One link between two servers lagged by 1.8 s. A tracker was revoked and given a new key, both calls returned, and it was then revoked again.
In the other order, a revoked key saved reports. A retention that had been turned off came back in the same way, which would delete reports.

A server sends a command again by another way after 350 ms. The first copy could arrive at any later time, and a leader carried out each copy that it got.

A leader now carries out a revocation, a new key, an erasure or a change of the directory only under a permit. A permit is good for that leader's term and for 4 s by its own clock, and the leader remembers its reply for that long.
The caller takes only a reply under its latest permit, so once it has one, no copy can act. Nothing is stored in a log.

Each such command costs one more round trip to the leader, and the format of frames changes. A call that failed or got no answer may still take effect, as with any HTTP request.

`late_command_undoes_a_later_one.py` and `late_command_brings_back_a_retention.py` were broken before the fix, and hold after it.
