# Bug 802: a stale server told `erase` that a real van was unknown

Status: fixed. Found by a tester of degraded groups.

A server that was cut off while a site was added gave 404 to the erasure of that site's van.

The cause was that of [bug 801](bug-801-a-read-aborted-a-server.md). The handler's last arm took the stray `WaitingFor` for an unknown session. Now only a shard's own empty summary means that.

`answers/every_call_in_a_bad_state.py` shows it, with `missed-a-site`.
