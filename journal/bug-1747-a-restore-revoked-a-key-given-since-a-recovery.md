# Bug 1747: a restore revoked a key that was given since a recovery

Status: fixed. Found by a tester of bug 1643's fix.

A lost history had replaced a van's key twice, and the operator then replaced it once. The restore took the lower count for the older key, and revoked it.

The two checkpoints cannot tell that from a key that both had, and that the lost one then ended. The authority's list of vehicles can, so the key stays if that has it as the last, after the lost history's own.
If the list is too old to show that, or a workshop made them, the van is still revoked, as between any two forks. `enroll --replace` brings it back.

The case is `histories/restore_takes_a_lost_historys_endings.py disks keys`.
