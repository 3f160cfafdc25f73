# Bug 1422: a revoked admin removed a draining server that was cut off

Status: fixed. Found by a tester of bug 831's fix.

A server that was cut off took no removal, except its own while it was draining. So a revoked admin could remove such a server, even after `drain --cancel` elsewhere.
The exception was how `remove` told a drained server, to which its peers no longer spoke.

The exception is gone. `remove` now tells the drained server first, while it is still in touch, and then the group. An older command line tells it just afterwards, which is within the 3 s for which it still counts as in touch.
A server that misses the call is like one removed with `--now`, which is never told.

The case is `commands/revoked_admin_removes_a_draining_server.py`.
