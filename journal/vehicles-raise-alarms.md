# Vehicles raise alarms

A review put every disk back to a snapshot, and ran no `restore`. The group came back `healthy` without two acknowledged reports. That happened with no archive, and with snapshots of a running group that had one (two runs of two).
Servers that are given the same disks and the same store must behave as after a blackout, so no rule of theirs can always tell. But the vehicle noticed, and `send` blamed the vehicle. That is bug 367.

## The design

A vehicle puts its acknowledged position in the first packet under each ticket. If the session is behind it, the leader commits an alarm in the entry that commits the ticket. The ack waits for that entry, so the vehicle never renumbers before the alarm is safe.
No replay commits a ticket, so none raises an alarm again, and no other packet carries the extra bytes.

| Option | Why not |
|---|---|
| Stop the shard, or call it degraded | One stolen vehicle could then stop thousands, or move routes |
| Do so once several vehicles agree | A thief may have several, and a small fleet may have too few. The count goes to `status` and an alert instead |
| Refuse that session's queries | A vehicle could hide its own reports, and fail every script that reads the fleet |
| Count it in a metric, and store nothing | A vehicle says it once, so a failover would forget it |
| Clear the flag at the next restore | A restore brings no report back. It only moves the alarm from *unexplained* to explained |

We built only the chosen one. A shard lists 8,192 alarms, to bound its checkpoints. One more flags all of its sessions, since dropping it would hide a loss.

## What it cannot do

A parked vehicle says nothing until it has a report, and firmware of release 0.1.0 never does. The feed flags reports, since it has no answer for a session (bug 501). A shard that has split flags none, because no `clear-alarm` reaches it, so each page also counts its shard's alarms. To list them all in every page would have cost up to 155 KB a poll. Alarms are a new kind of entry, so they need group version 2.

The tests are the simulation's `alarms.rs`, and `undeclared_snapshots_are_not_flagged.py`, which follows the advice of `status` on real processes.
