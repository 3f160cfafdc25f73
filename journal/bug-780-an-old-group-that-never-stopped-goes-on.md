# Bug 780: an old group that never stopped goes on after its restore

Status: fixed, but for a group that runs on while it cannot reach its store, and the two cases in the last section. Found by an independent check of the fix of [bug 753](bug-753-the-old-group-came-back.md).

A group is frozen, or cut off from both its operator and its store. It answers no roll call, so `restore` needs no `--despite-running`. When the group wakes it has had no blackout, and so never reads the restore's note.
It says `healthy`, and acknowledges any vehicle that reaches it and has not met the new group. That includes a vehicle which the new group has revoked.

The new group never gets those reports. The vehicle raises an alarm when it arrives there, so its answers are flagged. The old disks and the old folder still have the reports, but the guide has the operator wipe both.

Only the guide's first step guarded this. A leader now reads the note whenever it renews its footprint, which it does each minute while entries come, and serves nobody while the note is there.
It looks again every 5 s, so deleting the note lets the group go on. `--despite-running` now stops the old group too, which costs only time, since vehicles keep what is not acknowledged.
The cost is that a stolen root key and a key to the store can stop a group at any time. That thief could already take the group over.

That first fix left a minute in which a woken group still served, and its test waited the minute out. A tester's record showed 46 s of lost reports.

A shard that has committed nothing for 10 s now asks its store before it commits anything more. A failover is shorter, and waits for nothing.

- A leader that was itself frozen waits for an answer, as after a blackout. The restore's last step deletes the old folder, note and all, so a failure must not count as "no".
- Any other waits for one attempt, or 2 s. It would have answered the roll call, so an outage of the store need not stop a shard that has regained its quorum.
- `restore` keeps its roll call open until 6 s after it has left its note, and founds nothing if a server answers. Before, a group could wake during hours of copying and go unseen.

That costs each restore 6 s, and a frozen group its service while the store is down.
A group that keeps its quorums while it is cut off from both its store and its operator has no witness to ask. It could stop only by stopping in every outage of the store.

The case is `histories/old_group_wakes_after_its_restore.py`, which now sends its report as the servers wake, with and without their store.

## What a tester of the fix found

Neither has been fixed, and both causes are from reading. Their cases, in `testing/reproductions/histories`, are `manual` since they depend on timing. Both end `BROKEN`, and there is no other test.

- `restarted_leader_serves_after_a_restore.py slow`. Four servers are killed and one is frozen during the restore. They return beside a store that takes 0.8 s a request, and four shards of five acknowledge reports.
  `silence.rs` stops waiting after 2 s unless the leader was frozen, but a process that has just started has answered no roll call either.
- `second_restore_blinds_the_roll_call.py`. A second `restore`, which stops at its question, deletes the first one's roll call. So the first exits 0, though the old group has woken and acknowledged a report. `Watch::end` does not check its token.
