# Bug 367: undeclared snapshots were not flagged

Status: a limit. Until the vehicle has spoken, reads [are flagged](flagging-what-nothing-can-know.md). Found by a review, on real processes.

Every disk went back to a snapshot that no store could tell from a blackout. A vehicle found that its acknowledged reports were gone, but queries and `status` said nothing.

The vehicle now [raises an alarm](vehicles-raise-alarms.md), which flags its session until an operator clears it. `undeclared_snapshots_are_not_flagged.py` shows it.

Until then, snapshots from after the last footprint leave no witness: the disks and the store are just as a power cut at that moment would have left them.
More footprints would shorten that minute, but only a write to the store before each ack would end it.

That write would make every ack wait for the store, so a store that is down would stop the group, and the brief puts an ack on three servers and nothing else.
A read cannot wait for its vehicle instead: one that is parked may never speak, and every honest power cut would then hide its reports. So the loss cannot be detected, but it can be flagged.

After a blackout, a vehicle's pages now have `unconfirmed_after_ms` until it saves a report, and so does each page of the feed that passes over the blackout. That needs group version 4 between servers. The tests are `recent_snapshots_go_unnoticed.py`, and one in the simulation's `alarms.rs` that adds a split.
