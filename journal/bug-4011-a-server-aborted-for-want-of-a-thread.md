# Bug 4011: a server aborted when it could not start a thread

Status: fixed. The limits admitted it, and a tester of suspected faults showed that one `compact` ended all five servers.

**The cause.** Storage starts a thread for each lane of jobs and each job of the archive, and took a failure for a broken invariant. So did the reads of parity, the log's reclaims, and Tokio, which a store's requests run on.

**The fix** is in `host`, so no caller has a case for it. Work that finds no room is handed to one thread that lasts, which starts it as soon as it can. Work in parallel is done in turn, and a reclaim waits.
A store starts its workers and one thread for blocking calls at once, where a failure is only an error, and keeps them. Tokio then queues a call for which it can start no thread.

Running the waiting work on that one thread was rejected, since a busy lane never ends, and would starve the others. So a server with no room at all flushes nothing until it has some, and says so in its log.

A tester of this fix also saw a server that had no room outlast SIGTERM by over 20 s, since it waits for its jobs to start. Its unit kills it after 40 s, which loses nothing.

**The cost.** One more thread, and a store keeps up to 32 idle ones, where it let them go after 10 s.

**Tests.** `hosts/server_aborts_when_it_cannot_start_a_thread.py`, and one in `host/src/starter.rs`.
