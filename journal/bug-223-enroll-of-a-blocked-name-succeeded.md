# Bug 223: `enroll` of a blocked name succeeded

Status: fixed.

Suspected by a tester, and shown by the developer of the fix of bug 216.

A name was blocked with `revoke --unregistered`, and then enrolled. `enroll` exited 0, and the group saved no report that was sent with those credentials.

The session is revoked, but is no vehicle's yet, so the name counted as free. Nothing looked at the list of blocked names.

`enroll` now does, if it can reach the group, and then fails and says so. The vehicle is still enrolled, since `enroll --replace` is the one way to end a block, and that needs an enrolled vehicle.
A name that is not on the list is [bug 1572](bug-1572-enroll-missed-an-unlisted-block.md).

`commands/enroll_of_a_blocked_name.py` shows it, with the root key and with an enroller's.
