# Bug 794: a former holder keeps erased reports in a damaged log

Status: fixed. Found by storm 605030 at `993dcc26`, and by no other of several thousand.

A server set several damaged files of its log aside. A vehicle was then erased and purged. A minute after the storm had calmed, one of those files still had its reports. The server no longer held that vehicle's shard, and no read can return them.

**Cause.** A former holder wipes its log after it discards a shard. This one had forgotten the shard with its damaged log, and so never discarded it. We first guessed, wrongly, that the wipe was waiting for intact replicas.

**Fix.** A server that starts with files set aside treats that as a move. They go ten minutes later, once all its replicas are intact.

**Test.** `what_was_set_aside_is_wiped_though_no_shard_has_left`.
