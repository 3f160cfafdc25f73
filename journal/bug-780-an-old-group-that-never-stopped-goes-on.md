# Bug 780: an old group that never stopped goes on after its restore

Status: open. Found by an independent check of the fix of [bug 753](bug-753-the-old-group-came-back.md).

A group is frozen, or cut off from both its operator and its store. It answers no roll call, so `restore` needs no `--despite-running`. When the group wakes it has had no blackout, and so never reads the restore's note.
It says `healthy`, and acknowledges any vehicle that reaches it and has not met the new group. That includes a vehicle which the new group has revoked.

The new group never gets those reports. The vehicle raises an alarm when it arrives there, so its answers are flagged. The old disks and the old folder still have the reports, but the guide has the operator wipe both.

Only the guide's first step guards this: stop the old servers for good, and withdraw their routes. A leader could read the note whenever it renews its footprint, which would end the loss within about a minute.
That changes how servers behave, and was found too late to be tried in the storms. Bug 753's entry gives its cost.

The case is `histories/old_group_wakes_after_its_restore.py`, which is expected to fail. It freezes the servers. A partition was not tried.
