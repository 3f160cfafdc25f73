# Bug 1422: a revoked admin removes a draining server that is cut off

Status: open. Found by a tester of bug 831's fix.

A server that is cut off takes no removal, except its own while it is draining. So a revoked admin can remove such a server, even after `drain --cancel` elsewhere.
The exception is how `remove` tells a drained server, to which its peers no longer speak. To that server the two look alike, unless it goes by its peers' refusals in TLS. No fix has been tried.
The open case is `commands/revoked_admin_removes_a_draining_server.py`.
