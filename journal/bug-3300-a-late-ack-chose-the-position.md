# Bug 3300: a late opening ack could erase reports that the welcome lacked

Status: fixed before any release. Found by reading the change that finished [bug 847](bug-847-a-slow-radio-was-never-acknowledged.md).

A late opening ack was believed once a later welcome named its epoch. That shows that the key had not been replaced, and not that it had not leaked. So a leaked ack key erased unsaved reports until the
next rekey, an hour by default, where the threat model says 10 s. The vehicle took the ack's position even when the welcome beside it gave an earlier one.

A real opening position is final, so a later welcome has the same. The two must now agree, and all that the ack adds is that the fence is up. Each check is needed: without the epoch's, an old key
could renumber a vehicle with no fence. If an urgent report is saved between the two they differ, and the vehicle opens on the welcome alone, as it did before.

A late reply about a command has nothing to be compared with. Its key works until the next rekey, and the threat model says so.

The test is `a_late_opening_ack_erases_nothing_that_the_welcome_lacks_though_its_key_is_current`. The test of the epoch had used a position that the group never had, and expected it to be believed.
