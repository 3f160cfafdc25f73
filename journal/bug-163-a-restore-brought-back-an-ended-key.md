# Bug 163: a restore in place brought back an ended key

Status: fixed.

A tester of the operator's tools found it, in two ways. A vehicle's key was replaced twice, the group was restored, the key was revoked, and a second restore trusted it again.
And after eight or nine replacements, one restore brought back the vehicle's first key, or dropped its revocation. Each command exited 0.

A restore orders a vehicle's records by how often its key has been replaced. The record had that count only modulo 16. And a shard raised its own count by one however far behind it was, so the new history's later records seemed older than the lost one's.

A record now has the whole count, and a shard raises its own to match. A history that lacked some backups can still be behind, so a revocation that is the last word of a later history than the copies' ends the key whatever its count.
From 240 replacements of one vehicle's key, the count goes round in sixteen as before.

`second_restore_undoes_a_revocation.py` and `restore_miscounts_replaced_keys.py` have six cases. Each was broken before the fix, and holds after it.
