# Bug 1301: a deposed leader called a new key revoked

Status: fixed. Found by a tester of the core.

A leader was cut off, and its successor committed `enroll --replace`. The new key's hello reached the old leader, which answered `Revoked` from its own state.

The cause, the fix and the test are those of [bug 1300](bug-1300-a-deposed-leader-confirmed-an-unsaved-result.md).
