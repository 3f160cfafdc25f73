# Bug 1480: a roll took a server with an ended certificate for one that had answered

Status: fixed. Found by a tester of bug 1420's fix.

So it changed the folder and only then waited, as in that bug. Such a server now counts as silent from the start. By reading, a server that fails just after that check still has the same effect, until it returns or is named.
The test is `roll_beside_a_revoked_certificate_blocks_revocations.py`.
