# Bug 1344: a report that has been given up is acknowledged

Status: fixed, on group version 3 and later. Found by a tester of the fix of bug 873.

A van missed the ack of a saved report, and was parked. The store lost that object, and the operator gave it up with `unsafe-recover --history`. The group then proved to the van that the report was saved, and the van erased the only copy.

**Cause.** A restore changes the running hash of each session that may have lost a report. Giving up history did not. The same held for the parts that go with abandoned servers, for a split parent's, and for gateways.

**Fix.** An open shard's log notes which positions of each part are lost, and when it learnt so. A closed shard tells its children, and `unsafe-recover --history` waits for that.
A session is *in doubt* if it last reported between the start of the loss and that note. Its packets are answered Superseded, and its welcome has a spoilt hash, so the vehicle sends its own position.
If it holds no report that may be lost, the session keeps its hash. Otherwise a new record spoils the hash for good, and the vehicle sends what it holds under new numbers. Its next saved report ends the doubt, so sessions need no new field.

| Other option | Why not |
|---|---|
| Change the hash of every such session, as a restore does | The group is running, so each active vehicle of that third would save its unacknowledged reports twice, and raise an alarm |
| Change it only if the session's last report is in the lost part | It misses a van that also holds a later, sound report |
| Spoil only the acks | A vehicle may erase by a welcome's position |
| End the shard's tickets | It costs all three thirds a handshake, and 16 steps for each entry that gives something up |
| Read the held reports back before each such ack | Acks would wait for the store, and for other shards |

**Cost.** One more handshake for each vehicle in doubt. A held report is known to be sound only if it is later than the loss, and either in the memtable or the session's last. Any other is saved twice, as after a restore, and so is one that is salvaged later.
Firmware of 0.1.0 gives no position, and nor does a gateway that only asks, so those are always renumbered.

Earlier releases cannot apply the new record. So a loss from before an upgrade is noted when that is finalised.

**A child that had no leader** acknowledged such a report before its parent had told it of the loss. Each new leader of a child now asks its parent, which first asks its own.
Until the answer comes, it refuses the sessions whose last report is an ancestor's. So a van that has been silent since a split waits while that ancestor has no quorum. An ancestor that has been given up is not waited for.

The first attempt waited for at most 5 s. It kept the report if the parent was silent for 2 s, and lost it if for 40 s.

**A leader that was cut off** after it had had its answer did not hear of a later loss. So it now asks each second, and an answer stands for 5 s, which outlasts a failover of the parent. It also refuses a packet or a gateway's part that repeats an ancestor's report, whatever has been saved since.

| Other option | Why not |
|---|---|
| Ask only when such a packet comes | Each parked vehicle's first report would wait for a refusal and a retry |
| Refuse the hellos of every session that has an ancestor's report | Most of a shard's vehicles could not reconnect while a closed shard had no quorum |
| Have the parent wait before it gives anything up | It would save no report, since the bytes are gone by then |

It costs three small messages a second for each child. A van that has been silent since a split now waits whenever an ancestor has had no quorum for 5 s, and not only after a change of leader.

**The limit.** The bytes are lost some time before any server knows, and no rule can stop the acks of that time. A cut-off child adds 5 s for each ancestor to it. It also still welcomes a van that has saved a later report and missed every ack since before the split. `unsafe-recover --history` does not end until every child has heard.

**Tests.** The simulation's `held_reports.rs`, `sources/held_report_that_was_given_up.py`, and for gateways `sources/held_part_that_was_given_up.py`.
