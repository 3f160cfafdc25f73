# Bug 2370: an upload that was given up went on, and brought an erased result back

Status: fixed. Found by a tester of the fix of [bug 1963](bug-1963-an-upload-fills-a-narrow-link.md), which caused it. It was never released.

**How it showed.** One connection to the store stalled within a backup, and the server gave that request up after 30 s. `erase --now` then exited 0. At 60 s the store read on, got all 109,405 bytes, and held the erased result again.

**Cause.** To drop a request does not end its connection, since `hyper` first flushes the whole body. The library's client bounds that with a TCP user timeout and keepalives, and the client for bulk had neither.

**Fix.** A request that is dropped unanswered fails its connection's writes, and the socket is closed with a reset, so that the kernel sends no more either. The client also has the library's timeout and keepalives.

To undo credit for uploads was the other option, and the timeout alone a third. But that counts only time with no progress, so a store that read slowly would still have got the rest.

No client can take back a request that has wholly reached the store. That is as it was before.

**Test.** `no_more_is_sent_of_an_upload_that_was_given_up` fails without the fix. No test covers the timeout or the keepalives.
