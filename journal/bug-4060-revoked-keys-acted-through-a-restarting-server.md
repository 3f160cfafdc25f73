# Bug 4060: revoked keys acted through a server that was restarting

Status: fixed. Found by a tester who checked a record of clients' calls.

A server was down while an admin and a gateway were revoked. In its first moments after a restart it took their calls, and a van was revoked, the quota changed, a mailbox read and a report saved.

Only queries waited until the server knew who had been revoked. Everything else went by its own disk, because some commands are what mends the control group. The call was then kept, sent once the links were up, and never checked again.

There is now one rule, `Gossip::knows_revocations`, for every request but these:

| Exempt | Why |
|---|---|
| `bootstrap`, fresh rekeys, recoveries, records of credentials, a finalisation, and a removal that the root has signed | They carry the root's signature, and must work with no quorum |
| Status, metrics and the directory | They are how an operator finds out what is wrong |
| `GET /v1/bootstrap` | It changes nothing, and gives the root what it is to sign. `Server::bootstrap` checks that signature on the `POST` |
| The steps of a probe that only test or read a store | `unsafe-recover` reads the store through one survivor. Steps that leave a note there wait, as does a wipe of the log |

Three more holes of the same kind were closed, by reading:

- Any two peers could vouch for the list, though a site's servers go down and come back together. One must now be in another site.
- Only pages of reports were checked again on their way out. `Caller::call` now checks every answer. A change gets 503 and not 403, since it may have been carried out.
- A request whose key ends is no longer sent again. One that has been sent already may still act.

The cost is that an admin's changes wait as queries do, for about a round trip after a start. A server that restarts with no control group and too few peers takes only the root's orders.
So before `bootstrap`, `remove` needs the root key. Two sites that were both down at a revocation could still vouch for each other, which was [bug 4278](bug-4278-two-sites-vouched-for-each-other.md).

`access/revoked_admin_acts_through_a_restarting_server.py` is broken without the fix. The tests in `daemon/src/http/tests/callers.rs` try every route with every role and every way for its key to end.
