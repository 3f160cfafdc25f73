# Bug 803: a stale server told a workshop that a real van had no shard

Status: fixed. Found by a tester of degraded groups.

A server that had missed a new site gave 404 to a replacement, and to its undoing. Those handlers went by the server's own directory alone.

Workshops and gateways now share `http/routing.rs`. It routes by `Redirects::route`, as the core's calls do, and denies a prefix only once the group has listed its roots.

`answers/every_call_in_a_bad_state.py` shows it, with `missed-a-site`.
