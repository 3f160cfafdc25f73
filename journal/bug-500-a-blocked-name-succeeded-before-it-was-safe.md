# Bug 500: a blocked name succeeded before it was safe

Status: fixed. Found by reading, beside [bug 456](bug-456-a-split-hid-a-revocation-from-snapshots.md).

`revoke --unregistered` revokes a name in every shard, and lists it in the directory for sites that are added later. It waited for a backup with that list, but for no footprint that was later than the list.
Snapshots from between the two steps then had every footprint's entry, so they served, and a later site accepted the vehicle. Nor did the command wait at all if the server that it asked had yet to hear of the list.

A leader that is asked to confirm a listed name now drafts one entry for it, and waits for that entry's backup and footprint. The command asks only a server whose directory has the name.
To draft an entry in every shard whenever the list changes would have needed no set of names in the leader, but a new leader cannot tell whether its predecessor did.

The test is `snapshots_that_lack_a_confirmed_blocked_name_are_noticed`, in `simulation/tests/confirmations.rs`.
