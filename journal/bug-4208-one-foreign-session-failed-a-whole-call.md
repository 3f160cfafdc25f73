# Bug 4208: one session of an unknown site failed a whole call about commands

Status: fixed. A tester of the core found it. It is the servers' part in bug 4033.

A send, a cancel or a gateway's fetch got 404 for all of its vehicles if the group had no prefix for one, as after a restore that lacks a site.

The server that is called now sorts those out first, as it does for a batch of reports, and lists them in `refused`. For a send or a fetch it lists the vehicles of a shard that has been given up too. A shard that is only down still has the whole call tried again.

The test is `gateways/unknown_site_fails_a_whole_call.py`.
