# Bug 1592: a test copied the disks of running servers

Status: fixed. Found by CI in a fresh clone.

`a_roll_takes_the_group_back_from_a_thief_who_has_replaced_every_key` gave its thief a copy of the group's whole folder. A server's temporary file once vanished as `cp` ran, and the test failed in its set-up.

The thief needs only `authority/`, which no server writes, so the test now copies that. No assertion changed.
