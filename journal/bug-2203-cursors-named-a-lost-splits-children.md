# Bug 2203: cursors that named a lost split's children waited for ever, or skipped half a shard

Status: fixed. Found by a tester of readers. The fix of bug 2047 missed it.

**How it showed.** A restore lost a fresh rekey and a split. `command feed --cursors` never ended. If the new group then split another way, it gave 4 of 9 results and exited 0.

**Cause.** Both histories gave out the same ids for children. A server took an unlisted one for a split that it had yet to hear of, and a listed one for the shard that the reader meant.

**Fix.** The `Reading` of bug 2201 names the shard's bucket too. A cursor is refused as foreign if its shard has another bucket, or if it is from before a loss and its shard is not listed. `command feed` then goes back to the root.
If every cursor finds its own bucket, they still cover the prefix between them.

A server could have answered with the root's cursor instead. But a reader would get that once for each child, and might then read everything twice for good.

Cursors that name no history are refused, as for bug 2201.

**Test.** `mailboxes/cursors_of_a_lost_split.py` failed without the fix, alone and with `reused`.
