# Bug 780: an old group that never stopped goes on after its restore

Status: fixed, but for the minute before a leader next asks its store. Found by an independent check of the fix of [bug 753](bug-753-the-old-group-came-back.md).

A group is frozen, or cut off from both its operator and its store. It answers no roll call, so `restore` needs no `--despite-running`. When the group wakes it has had no blackout, and so never reads the restore's note.
It says `healthy`, and acknowledges any vehicle that reaches it and has not met the new group. That includes a vehicle which the new group has revoked.

The new group never gets those reports. The vehicle raises an alarm when it arrives there, so its answers are flagged. The old disks and the old folder still have the reports, but the guide has the operator wipe both.

Only the guide's first step guarded this. A leader now reads the note whenever it renews its footprint, which it does each minute while entries come, and serves nobody while the note is there.
It looks again every 5 s, so deleting the note lets the group go on. `--despite-running` now stops the old group too, which costs only time, since vehicles keep what is not acknowledged.
The cost is that a stolen root key and a key to the store can stop a group at any time. That thief could already take the group over.

A failover must never wait for the store, and a store that is down must not stop a group. So an old group still serves until its next footprint, for 2 s under each new leader, and for as long as it cannot reach its store.

The case is `histories/old_group_wakes_after_its_restore.py`, which failed without the fix. It freezes the servers. A partition was not tried.
