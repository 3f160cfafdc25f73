# Bug 1481: the Rust client timed out on a connection of a runtime that was idle

Status: fixed. Found by a tester of bug 936's fix.

One thread called `reports_async` on a single-threaded runtime, and then did other work. A query through a clone then timed out at a sound server.
Clones share a pool, and each connection was driven by the runtime that had opened it.

An exchange that such a runtime awaits now runs on the client's own thread. Our first draft moved every exchange there, but the lab spreads its queries over up to 16 threads, and other callers may too.
A pool for each runtime would have grown with each short-lived one.

The test is `a_query_needs_no_other_callers_runtime`.
