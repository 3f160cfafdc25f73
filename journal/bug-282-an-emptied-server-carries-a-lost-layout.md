# Bug 282: an emptied server carries a lost history's layout into the restored group

Status: fixed. Found by a tester of the fixes of bugs 268 and 273.

A group with no archive is restored in place twice, the second time from an old copy of `authority/`. A server that only the lost history added is running, against the guide's first step.
A restored server starts on an empty disk, and hears from that one first. The whole group then takes the lost layout, and stops acknowledging and answering.
In one run four logs forked, and in one `status` said `healthy` while a vehicle got no ack.

An empty server has no restoration, so it believes the stranger. When it then hears of the open restoration, `Directory::merged` keeps the lost layout, seeds and series,
which are later, under the present history's name. Its peers merge that.

Histories are no longer mixed. `Gossip::hear` takes whole the directory of a history that has ended the server's own, with its secret. And a server that has no log entry, and that no control group has answered, is bound to no history: it also takes whole that of a [rival](bug-281-a-lost-historys-later-root-stops-the-restored-group.md), or of a restoration that has the group shut. So it ends up in the one that puts it to work.

A server that changes its history also drops its range of nonces, which the other history may give to someone else, and its empty replicas of shards whose ids may mean something else there. We found those two by reading.

`emptied_server_carries_a_lost_layout.py rekey` failed without the fix. With `roll` the lost history is a rival. `an_empty_server_takes_no_nonces_from_one_history_into_another` holds the rule about nonces.
