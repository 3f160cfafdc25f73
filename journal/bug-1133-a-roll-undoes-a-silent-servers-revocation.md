# Bug 1133: a roll undoes a revocation that only a silent server has

Status: fixed. Found by a tester of bug 821's fix.

With no store, `credential revoke` exits 0 once one server has it, and notes that the control group has yet to record it. If that server is down during a `root roll`, the revoked reader can read again afterwards.

`Current::take` accepted the control leader's word, and the new root's statements replaced the silent server's. A roll now waits for every server of the group, unless `--without` names it.
That also keeps it from taking a silent server for one that trusts the successor (bug 1346, which a tester of operators' tools found beside the fix of bug 823). The cost is that a roll with a server down needs that flag.

The other way was to have `credential revoke` fail until the control group has the record. But a revocation must work when a thief has broken that group.
A first try also waited for servers that a restore had lost, and for those that run another history. Five older cases showed that.

The case is `commands/roll_undoes_a_revocation_that_a_silent_server_has.py`.
