# Bug 322: a rehearsal's revocations can be passed on

Status: open, and narrowed. Found by review of the fix of [bug 284](bug-284-a-rehearsals-restoration-stopped-the-running-group.md).

A rehearsal in place keeps the real root. If the operator revokes a credential there, or runs `unsafe-recover`, the root signs a statement that names the group and no history.
A thief who has a spare machine's directory, and a key that the running group takes for a server's, can put those statements into the running group's directory. Its servers then revoke that credential, and abandon those servers.
Any stolen server can remove others, but `recover` undoes that. It keeps what the root has signed.

A spare machine does not do this by itself, since its directory is a rival's. It takes a thief who edits one.

## What is fixed

The commands no longer give a rehearsal in place such a statement (`cli/src/rehearsal.rs`). `credential revoke`, `credential publish`, `unsafe-recover`, and `credential issue` for a server or a name that has had a key, refuse before they sign or send anything.
They go by the directory's restoration, if the folder or every server that answers agrees with it, so that one stolen server cannot keep the real group from revoking.

The cost is that those commands can be tried only in a rehearsal from the archive, or once the spare machines have taken the real group's place.

`a_rehearsal_in_place_is_given_nothing_that_would_end_a_key_or_a_server_of_the_real_group` failed without this, on real processes.

## What is left

A server still takes any such statement that the root has signed. By reading, a spare machine can still come by one in these ways.

- The command is run before `restore --in-place --rehearse`, when nothing tells spare machines from the real group on its cold copy.
- No server gives the command its directory, or it is run from the real group's folder while some spare server has missed the rehearsal.
- A new name is issued in the rehearsal. Its record may displace one of the same name in the real group.
- `recover` is run in the rehearsal. Its statement names no history either.

We weighed two fixes in the servers, and wrote neither.

- A server could refuse an unsafe recovery that comes without a new series. A thief would only wait for the next fresh rekey, and a revocation has no series.
- Each statement could name the rehearsal that it was signed in. That is the right fix. But a rehearsal may take the real group's place, so its statements must then be signed again, and `root roll`, `recover` and `credential` must not sign a
  rehearsal's again by mistake. It changes the directory, the backups and the authority's folder, and was too much to change safely at once.
  Nor would it do alone. A revocation is signed when its credential is issued, and kept in `revocations.json`, so the one that a rehearsal would be given is the real group's own, byte for byte.

`known_issue_322_what_the_root_signed_in_a_rehearsal_stays_there` shows a server taking both statements from a peer. We did not run it on real processes.
