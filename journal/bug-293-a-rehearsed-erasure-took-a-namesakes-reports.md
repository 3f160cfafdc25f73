# Bug 293: a rehearsed erasure took the first reports of a real vehicle of the same name

Status: fixed. Found by review of the fix of bug 229.

A van was enrolled in a rehearsal in place, sent 5 reports, and was erased there. The real group enrolled a van of the same name, which saved 20. The rehearsal took the real group's place, and later went back to a cold copy of the real group. That restore erased the real van's first 5.

An erasure in a rehearsal goes by number, and took those numbers for the real group's. They are only if the reports came with the copies.

A shard now notes when it went on from a copy, and keeps that if a rehearsal is restored again. If a vehicle has reported since, an erasure in the rehearsal hides and purges its reports there as before, but means none in any other history.

So if those servers take the real group's place and then go back to a copy, such an erasure is not repeated, even for the reports that the vehicle had before the rehearsal. `erase` already asks for a repeat when they take its place. Log entries and a shard's state change, under the versions of bug 278.

`rehearsed_erasure_takes_a_namesakes_reports.py` fails without the fix, with and without `twice`.
