# Bug 834: one sender's credential, or one zone, stopped the readers of 0.1.0

Status: closed, since 0.1.0's command line no longer runs beside today's servers. Found by a tester of operators' tools.

The client of 0.1.0 refuses a directory with a role, a limit or a zone that it does not know. Its `feed`, `export` and `vehicles` all read the directory, so one such record stopped them for good.

The client now sends `wrenfield-group-version` with that call. A reader that looks like our client and does not send it is given the directory without those records. Admins always get everything, and so do curl and other clients that name themselves.

The cost is that the client of b816d14c looks the same. With a reader's credentials, its `credential list` and `placement` lack those records until it is upgraded. The `status` of 0.1.0 still fails once a zone is named:
to hide zones there would make the `status` of b816d14c misjudge what the group survives.

The case `released/previous_readers_go_on.py` now holds 0.3.0's readers to the same.
