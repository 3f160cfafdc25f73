# Bug 1133: a roll undoes a revocation that only a silent server has

Status: open. Found by a tester of bug 821's fix.

With no store, `credential revoke` exits 0 once one server has it, and notes that the control group has yet to record it. If that server is down during a `root roll`, the revoked reader can read again afterwards.

By reading, `Current::take` accepts the control leader's word without naming the silent server, and the new root's statements replace that server's. No fix has been tried.

The open case is `commands/roll_undoes_a_revocation_that_a_silent_server_has.py`.
