# Bug 322: a rehearsal's revocations can be passed on

Status: fixed, by [the end of rehearsals in place](every-restore-a-new-group.md). The last section says what cannot be. Found by review of the fix of [bug 284](bug-284-a-rehearsals-restoration-stopped-the-running-group.md).

A rehearsal in place keeps the real root. If the operator revokes a credential there, or runs `unsafe-recover`, the root signs a statement that names the group and no history.
A thief who has a spare machine's directory, and a key that the running group takes for a server's, can put those statements into the running group's directory. Its servers then revoke that credential, and abandon those servers.
Any stolen server can remove others, but `recover` undoes that. It keeps what the root has signed.

We first wrote that this takes a thief, since a rehearsal's directory is a rival's. That was wrong. Until `restore --rehearse` has run, it is nobody's rival.
A review revoked a reader on spare machines before then, and started one real server on its unedited spare disk. The real group refused its reader, in two runs of two.

## What is fixed

The commands no longer give a rehearsal in place such a statement (`cli/src/rehearsal.rs`). `credential revoke`, `credential publish`, `unsafe-recover`, and `credential issue` for a server or a name that has had a key, refuse before they sign or send anything.
They go by the directory's restoration, if the folder or every server that answers agrees with it, so that one stolen server cannot keep the real group from revoking.

The cost is that those commands can be tried only in a rehearsal from the archive, or once the spare machines have taken the real group's place.

`a_rehearsal_in_place_is_given_nothing_that_would_end_a_key_or_a_server_of_the_real_group` failed without this, on real processes.

## A spare disk saves nothing

A server on a known copy, or an empty one that has heard from such a group, now saves its directory only once it has the group's time or a restoration has shut it (`Server::save_directory`).
Copies have no quorum, so they get the time only from a running group. They obey commands meanwhile, and their disks stay as they were copied. No format changes.
An unsafe recovery is the exception, since it gives copies a quorum. The real group may need that, so the command refuses them unless it is given `--on-copies`.

| Option | Why not |
|---|---|
| Refuse those commands on copies | The real group on its cold copy looks the same, and may have to shut out a thief, or take a new server key, before it can be restored. Each later command would also need the check |
| Save the directory, but give it only to other copies | A real server that has just started cannot be told from a copy without a new field in the frame, which release 0.1.0 would not heed |

The cost is that real copies forget a command if they all restart before the restore. `restore` repeats the revocations and removals that its folder has noted. Away from the root key, `credential revoke` therefore fails there, and says to repeat it.

`spare_disk_passes_on_what_it_was_told.py` shows the fix, for a copy and for an empty disk. With `restored` and `abandoned`, the copies are the real group, and it follows each refusal's advice.

## What was left

A server still takes any such statement that the root has signed. By reading, a spare machine can still come by one in these ways.

- The spare disks are snapshots that nobody has marked as copies. They cannot be told from the real group after a blackout, so this one needs no thief. That script shows it, with `snapshot`.
- The command is run before `restore --in-place --rehearse`, which then saves it in the rehearsal's directory. Until then it is in the servers' memory, so they must be kept cut off from the real group.
- No server gives the command its directory, or it is run from the real group's folder while some spare server has missed the rehearsal.
- A new name is issued in the rehearsal. Its record may displace one of the same name in the real group.
- `recover` is run in the rehearsal. Its statement names no history either.

We weighed two fixes in the servers, and wrote neither.

- A server could refuse an unsafe recovery that comes without a new series. A thief would only wait for the next fresh rekey, and a revocation has no series.
- Each statement could name the rehearsal that it was signed in. That is the right fix. But a rehearsal may take the real group's place, so its statements must then be signed again, and `root roll`, `recover` and `credential` must not sign a
  rehearsal's again by mistake. It changes the directory, the backups and the authority's folder, and was too much to change safely at once.
  Nor would it do alone. A revocation is signed when its credential is issued, and kept in `revocations.json`, so the one that a rehearsal would be given is the real group's own, byte for byte.

## How it ended

A rehearsal now only reads the spare disks, and has its own root and id. Nothing that is signed there is valid in the real group, even in a thief's hands. `histories/rehearsal_has_nothing_for_the_real_group.py` shows that on unmarked snapshots.

One thing cannot be ended. An operator who starts servers on unmarked snapshots, and revokes a credential there with the real root key, has made the very bytes that a real revocation has, before servers that cannot be told from the real group after a blackout.
Any rule that dropped it would drop a real one. No guide asks for that any longer. `spare_disk_passes_on_what_it_was_told.py snapshot` did just that, and went with the procedure that it followed.
