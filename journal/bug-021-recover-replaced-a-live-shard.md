# Bug 21: `recover` replaced a live shard

Status: fixed. Found by the review of 7bb62ac.

A child's five servers had been added by a provisioner. If they were down, or a thief's directory omitted them, `recover` replaced the child, and a query gave 0 of 50 reports.

It insisted on an answer only from the servers in the root key's folder, and took the others' silence for a child that a thief had made up.

It now stops while any server that a replica names is neither answering nor removed (`roll_call.rs`). `--plan` gives it a provisioner's records, for servers that a thief has hidden.
It asks before it replaces any child, leaves out a listed holder, or goes on without a log. The cost is that curing a false child takes `--yes`, and that a thief's made-up voters must be named.

`recover_insists_on_a_provisioners_server_though_it_is_down_or_a_thief_has_hidden_it`, in `tests/processes/stale_folders.rs`, shows both refusals and the way on.
