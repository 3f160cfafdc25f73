# Bug 2371: a failed upload left a task that polled for ever

Status: fixed. Found by a tester of the fix of [bug 1963](bug-1963-an-upload-fills-a-narrow-link.md), which caused it. It was never released.

**How it showed.** A store hung and was restarted, or refused an upload early and closed. Each such upload then cost about 500 wake-ups a second until its server restarted. By reading, it also kept its part and its socket.

**Cause.** We took it that a connection which has failed has an empty queue. But after a reset the kernel still counts the bytes that it had not sent. So there was never credit, and no write was tried that could have failed.

**Fix.** A write does not wait for credit on a connection that the kernel has closed.

**Test.** `a_write_that_waits_for_credit_fails_once_its_connection_is_reset` fails without the fix.
