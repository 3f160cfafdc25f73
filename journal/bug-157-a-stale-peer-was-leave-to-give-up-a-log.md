# Bug 157: a peer with an old directory was leave to give up a log

Status: fixed.

Found by review of the fix of bug 1.

After a blackout, a server that had been added later had no `directory` file, and could not read its log. The only peer that answered had been down since before the addition. By that peer's directory the server
held nothing, so it gave up its log, while nobody had shown that another copy existed.

A server's own directory may be old, so it waited for an answer from a peer, but any one would do. It now also needs three intact voters of the control group, whether or not it is one itself, and goes by the latest
directory that they give.

The cost is that a server with an unreadable log stays out for as long as it cannot reach three of those voters.

The test is `a_peer_that_has_not_heard_of_a_servers_replicas_is_no_leave_to_give_them_up` in `simulation/tests/damage.rs`, which failed without the fix. It needs a new fault, `FailContents`, which fails only the
reads of a file's bytes. `FailReads` fails listings too, so under it a server could not set a file aside even if it wrongly tried.
