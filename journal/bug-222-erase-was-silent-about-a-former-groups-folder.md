# Bug 222: `erase` was silent about a former group's folder

Status: fixed.

Suspected by a tester of the fix of bug 202, and shown by the developer of the fix of bug 217.

Two vans' reports were archived after the last backup that survived, and the group was restored from the archive. `erase` said that one van had never connected, and that the other had no reports. The former group's folder had the reports of both.

No purge deletes from that folder, since that group may still run. A purge waits until the operator has deleted it, and names it. But the new group had nothing to erase, so it began no purge.

In a group that may have been restored from the archive, `erase` now first says that the former group's folder may have reports of the vehicle, and to delete it. It still refuses a vehicle that the group does not know, and does not look in that folder.
The directory has no record of such a restore. So the command goes by the servers' ids, which then begin after the former group's.

`histories/van_of_a_former_group.py` shows it.
