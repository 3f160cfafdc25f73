# Bug 202: a vehicle that only a lost history knew could not be erased

Status: fixed.

Found by a tester of the fixes of bugs 182 to 190.

A van was enrolled away from the group, and reported without being registered. The group then went back to a copy from before that. `erase` said that no such vehicle had connected, and its 20 reports stayed in the store.

A restore repeats only the sessions that are revoked or have a key on record. Both the command and the API refused a session that its shard did not know.

In a group that has been through a restore or an unsafe recovery, both now take an erasure of all the reports of such a session. The command asks first, and says that the group does not know the vehicle. It takes a session id that the authority's folder lacks. The cost is that a mistyped id is not refused there.

`van_of_a_lost_history_cannot_be_erased.py` shows it.
