# Bug 25: `root roll` from a backup revived ended credentials

Status: fixed. Found by the review of 7bb62ac.

A revoked admin and a reader's replaced key worked again.

The cause and the fix are those of bug 24. The group's later record of a name now wins, and is written to the folder, so `credential revoke` knows it. If such a record would cut off a running server, the roll stops and asks which side is right.

`commands/roll_from_backup_revives_credentials.py` and `a_roll_from_a_backup_keeps_what_was_issued_replaced_and_revoked_since` show it.
