# Bug 1481: the Rust client times out on a connection of a runtime that is idle

Status: open. Found by a tester of bug 936's fix.

One thread calls `reports_async` on a single-threaded runtime, and then does other work. A query through a clone then times out at a sound server.
By reading, clones share a pool, and each connection is driven by the runtime that opened it. Each exchange could run on the client's own runtime instead. No fix has been tried.
The test is `known_issue_1481_a_query_needs_no_other_callers_runtime`.
