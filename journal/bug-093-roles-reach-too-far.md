# Bug 93: an enroller could list vehicles, and a removed server could read status

Status: fixed. Found by the review of 7bb62ac.

An enroller sent `HEAD /v1/vehicles`, and found every session from the lengths of the answers. A server that had been removed still got `/v1/status`.

The table of roles took any method but GET for a write, which an enroller may make there, and the router answers HEAD as GET. The API checked the list of credentials, but a server is removed in the layout.

Roles now go by method and path, and HEAD counts as a read. A server's key opens the API only while that server is a member, but for its own machine's calls. Both are checked before any handler runs.

`every_route_is_closed_to_ended_keys_and_to_every_role_that_is_not_listed_for_it` tries every method on each of the router's own routes.
