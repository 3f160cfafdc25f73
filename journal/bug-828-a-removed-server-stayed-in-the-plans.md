# Bug 828: a server that was removed from another machine stayed in the plans

Status: fixed. Found by a tester of operators' tools.

With the root key offline, `remove` changes no plan. `add` then refused the rebuilt machine's address, `init --update` refused a true list, and `add --reconcile` changed nothing.

A plan does not follow the group's removals by itself, and that stays so: `recover` tells a thief's removals by their absence from it. It now notes one when most servers report it and the operator treats the server as gone too,
by `add --reconcile`, by adding another at its address, or by leaving it out of the list for `init --update`.

The case is `commands/removed_servers_address_cannot_be_used_again.py`.
