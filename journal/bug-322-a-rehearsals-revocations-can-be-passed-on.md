# Bug 322: a rehearsal's revocations can be passed on

Status: open. Found by review of the fix of [bug 284](bug-284-a-rehearsals-restoration-stopped-the-running-group.md).

A rehearsal in place keeps the real root. If the operator revokes a credential there, or runs `unsafe-recover`, the root signs a statement that names the group and no history.
A thief who has a spare machine's directory, and a key that the running group takes for a server's, can put those statements into the running group's directory. Its servers then revoke that credential, and abandon those servers.
Any stolen server can remove others, but `recover` undoes that. It keeps what the root has signed.

A spare machine does not do this by itself, since its directory is a rival's. It takes a thief who edits one.

We weighed two fixes, and wrote neither.

- A server could refuse an unsafe recovery that comes without a new series. A thief would only wait for the next fresh rekey, and a revocation has no series.
- Each statement could name the rehearsal that it was signed in. That is the right fix. But a rehearsal may take the real group's place, so its statements must then be signed again, and `root roll`, `recover` and `credential` must not sign a
  rehearsal's again by mistake. It changes the directory, the backups and the authority's folder, and was too much to change safely at once.

Until then, try revocations and unsafe recoveries only in a rehearsal from the archive, which has a root of its own.

`known_issue_322_what_the_root_signed_in_a_rehearsal_stays_there` shows a server taking both statements from a peer. We did not run it on real processes.
