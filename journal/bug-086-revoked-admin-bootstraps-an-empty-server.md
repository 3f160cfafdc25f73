# Bug 86: a revoked admin could bootstrap a server that started empty

Status: fixed. Found by the review of 7bb62ac.

Three reports were acknowledged by servers 1 to 3. Server 1 then started on an empty disk, and before it had met a peer a revoked admin called `/v1/bootstrap` there.
It voted as if it had forgotten nothing, and with servers 4 and 5 it elected a leader that lacked two of the reports.

An empty server cannot know who has been revoked, so it takes no command until a peer has shown it the list. Bootstrap has to come before that, and so was exempt.
The probe of an archive, which the daemon carries out itself, was left out too.

The root now signs the incarnations that may begin their logs, and a server takes no other word for it. `wrenfield bootstrap` already needed the authority's folder, so operators
see no change, but the body of `POST /v1/bootstrap` is different. A probe is refused until the server has the list, like any other command.

`an_empty_server_begins_no_log_and_probes_no_store_on_an_admins_word` shows both, and `revoked_admin_bootstraps_an_empty_server.py` is the first case.
