# Bug 3023: one vehicle filled a link

Fixed. `receiver::tests` has the flood, and a backlog beside replays.

A packet of 64 bytes can unpack to 255 reports. One vehicle sent 5,000 a second, which is 3.7 Mbit/s, and its server sent 24 to 30 Mbit/s to the leader, even after `revoke`.
Only a leader knows that reports are of no use, and the receiver remembered nothing.

| Option | Why not |
|---|---|
| Remember `Revoked` and `OverQuota` | Most of that flood was reports that were saved already, or beyond a gap. Neither is charged to a quota |
| Charge what saves nothing, and refuse a session that is in debt | Anyone can replay a vehicle's packets, and so silence it |
| The same by address | A vehicle can change its port with each packet |

So a session may waste 32 KiB a second, with a burst of 512. Beyond that its packets go to the leader without their reports, so the verdict is still the leader's, and says which report is needed next.
Packets that have that report go whole, on a second allowance, which replays of saved reports cannot touch. Only packets that unpack to over twice their length count, so calm traffic costs one comparison.

With real processes the same flood now stays under its script's bound of five times the vehicle's own bytes. In the unit test it is under twice.
