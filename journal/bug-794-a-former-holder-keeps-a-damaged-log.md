# Bug 794: a former holder keeps erased reports in a damaged log

Status: fixed. Found by storm 605030 at `993dcc26`, and by no other of several thousand.

A server set several damaged files of its log aside. A vehicle was then erased and purged. A minute after the storm had calmed, one of those files still had its reports. The server no longer held that vehicle's shard, and no read can return them.

**Cause.** A former holder wipes its log after it discards a shard. This one had forgotten the shard with its damaged log, and so never discarded it. We first guessed, wrongly, that the wipe was waiting for intact replicas.

**Fix.** A server that starts with files set aside treats that as a move. They go ten minutes later, once all its replicas are intact.

**Test.** `a_server_that_has_forgotten_a_shard_with_its_damaged_log_keeps_none_of_it`.
