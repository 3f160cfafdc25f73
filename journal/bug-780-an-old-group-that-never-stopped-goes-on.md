# Bug 780: an old group that never stopped goes on after its restore

Status: fixed. A group that runs on while it cannot reach its store is [bug 1061](bug-1061-an-old-group-runs-on-without-its-store.md). Found by an independent check of the fix of [bug 753](bug-753-the-old-group-came-back.md).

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

**Restarted servers served.** Four were killed and one was frozen during the restore. They returned beside a store that took 0.8 s a request, and four shards of five acknowledged reports.
A leader stopped waiting after 2 s unless it had been frozen, but a process that has just started has answered no roll call either. Nor is a slow store a dead one.

Now every leader waits for the store's answer, or for a failure that comes after 2 s. The failure counts only if some voter was running all through the silence.
To count a start as a freeze, and no more, would have stopped a shard in an outage of the store whenever a restarted server won the election. So a follower says that it stayed awake, from group version 3.
The cost: after 10 s without a quorum, a shard waits for a slow store, for the timeout of one that hangs, and about 5 s for a follower's word.

**A second `restore` blinded the first.** It wrote over the first one's roll call, and then deleted it. Servers of released versions look in one place only, so two calls cannot stand together.
A restore now deletes only its own call, and fails if that was cut short. It also fails on any new footprint, which catches a group that woke, acknowledged and died before it saw the call.

The tests are `rivals::servers_that_restart_after_their_restore_wait_for_a_store_that_is_down`, `histories/restarted_leader_serves_after_a_restore.py` and `histories/second_restore_blinds_the_roll_call.py`.
