# Bug 243: the lost end of a split shard was not listed

Status: fixed. Found by a tester of the clients.

A voter was down while its shard took reports and split. The other voters were lost, and the children survived. `unsafe-recover` said that all history could be read and `status` listed no loss, but queries were refused for good.

Each shard lists only the losses in its own manifest. The parent had never heard of those reports, and the children did not know that it had lost them. Only a read brought the two together, as in [bug 72](bug-072-export-hid-a-lost-parent.md).

Each shard's status now says where its reports end, and where its ancestors' did when it opened. The server that gathers `status` compares them as the feed does, and adds the gap to the parent's `history.lost`. `unsafe-recover` waits until the parent has closed again, and then prints it. The two fields, `reports_end` and `inherited_until`, are new in the peers' protocol and in `GET /v1/status`.

The reports are not salvaged, since the parent has no segment for them. Any that were archived stay in the store as objects that no shard lists.

`answers/export_hides_a_lost_parent.py listing` shows it.
