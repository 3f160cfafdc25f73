# Bug 4068: a roll took every further address from the fleet

Status: fixed. Found by a tester of the operator's tools.

Once a provisioner had replaced every server that the root's folder added, `root roll` and `addresses publish` signed a list that vehicles read as empty.

The vehicles' port came from the first server that the folder had described and was still in service, or else was 0. It now falls back on the folder's removed servers, and then on the addresses that the group advertises, which come last because a thief can write them. `addresses publish` refuses to sign port 0.
We did not add the port to the plan, since the plans that exist would still lack it.

`the_addresses_keep_their_port_when_others_have_replaced_every_server` shows it.
