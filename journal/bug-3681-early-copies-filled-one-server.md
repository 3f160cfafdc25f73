# Bug 3681: early copies filled one server

Status: fixed, for copies that reach the same server. [Bug 3682](bug-3682-early-copies-prolong-a-stall.md) is the rest. It cost time only, and `testing/ceiling` found it.

A vehicle whose ack is late sends up to three copies, each from another port. A receiver drops a retry whose original is still on its way, but did so only if both had the same address *and port*.
So it forwarded and acknowledged every copy, and one late moment gave it up to four times the work, which made the next acks late. [The trace](why-the-ceiling-collapsed.md) has the figures.

The simulation gives all of a vehicle's ports one address. So it has always dropped these copies, and hid the fault.

**The fix.** A packet from the same IP address, whose number is one to three after that of a packet that is on its way, is dropped as any retry is. The bound on the number keeps a replay from shadowing later retries.
Once the original has been answered, a copy is served, so a port that gets no acks is still stepped round. If the first port dies while its packet waits for a slow commit, the vehicle now needs its timeout.

`early_copies_by_other_ports_are_dropped_only_while_their_original_is_on_its_way` failed without it.

On real processes, 3,000 reports a second went to one server whose four peers were paused for 150 ms, eight times. Before, it sent 4,377 more acks than it saved reports. With the fix it sent 902 more, and dropped 2,440 copies.
Those are one run each on a busy machine, of a release build and then a development one. **The ceiling itself has not been run with the fix.** A dropped copy must still be read and opened.
