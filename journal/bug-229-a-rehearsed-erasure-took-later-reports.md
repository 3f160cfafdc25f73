# Bug 229: a rehearsed erasure took reports that the real group saved later

Status: fixed. Found by review of the fix of [bug 182](bug-182-a-promoted-rehearsal-forgot-the-real-group.md).

A rehearsal in place erased a van that had 2 reports. The real group saved 20 more, and was lost. The rehearsal took its place, and later went back to a cold copy of the real group. That restore erased all 22.

An erasure of all a vehicle's reports takes all that the copies of an earlier history have, since that history ended before it. A rehearsal ranks later than the real group, but runs beside it.

An erasure in a rehearsal now goes by number, and means only the reports that the rehearsal has. Those numbers are the real group's, since no real vehicle reaches a rehearsal. To judge by dates instead would have let clocks decide what a group erases.

So it no longer reaches the reports that the real group had saved since the copies. `erase` says so there, and asks for a repeat once the servers have taken the real group's place. No format changes. A vehicle that was enrolled in the rehearsal has numbers of its own, so if the real group has one of that name, as many of its first reports were taken. That was [bug 293](bug-293-a-rehearsed-erasure-took-a-namesakes-reports.md).

`rehearsed_erasure_reaches_too_far.py` failed without the fix.
