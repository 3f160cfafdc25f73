# Bug 24: `root roll` from a backup silenced a later enroller's fleet

Status: fixed. Found by the review of 7bb62ac.

Every vehicle of an enroller that was issued after the backup was refused, while the group was `healthy`.

The new root signed again only the records that the folder had, since any other might be a thief's.

It now signs the group's records too, and names them. That gives a thief nothing, since the old root's certificates work until `root retire` in any case. A record's root and serial are bounded, so that it cannot outlast that root.
`--stolen` leaves them out as before, and asks first.

`commands/roll_from_backup_silences_fleet.py` and `a_roll_from_a_backup_keeps_what_was_issued_replaced_and_revoked_since` show it.
