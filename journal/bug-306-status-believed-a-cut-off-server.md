# Bug 306: `status` took a cut-off server's word for the group

Status: fixed. Found by a tester of the core.

Server 1 was cut off from its peers, but not from the operator. `status` said `stalled`, and advised removing four sound servers, while every shard acknowledged.

It takes the state of the logs from the first server that answers. If that makes the group stalled, and that server is not healthy while another is, it now asks the other. `--server` still gives one server's view.

`answers/status_believes_a_cut_off_server.py` is broken without the fix.
