# Bug 1747: a restore revoked a key that was given since a recovery

Status: fixed for keys that are given on group version 3. Found by a tester of bug 1643's fix.

A lost history had replaced a van's key twice, and the operator then replaced it once. The restore took the lower count for the older key, and revoked it.

The two checkpoints cannot tell that from a key that both had, and that the lost one then ended. The authority's list of vehicles can, so the key stays if that has it as the last, after the lost history's own.
That missed an old copy of the list, and workshops' keys.

**Second fix.** A shard now notes when it gave each of its last 8,192 new keys, in up to 130 KB. A key stays if it was given after the lost history's last. One that a recovery only repeats from a backup is not noted.

A mark in each session would need no bound, but a session's row has only one spare byte, which cannot tell one history from the next.

**Third fix.** Fast clocks in the lost history made its keys seem the later. A key that was given since the cut which gave that history up now stays, whatever its clocks said.

**Limit.** A key from before the upgrade was finalised has no such note, and nothing else records its order. Unless the list decides, the van is then revoked, since the other mistake would let in a thief. `enroll --replace` brings it back.

**Tests.** `histories/restore_takes_a_lost_historys_endings.py disks keys`, also with `old-list`, and the tests in `other_histories.rs`.
