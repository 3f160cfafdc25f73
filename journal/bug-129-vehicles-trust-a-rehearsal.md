# Bug 129: vehicles trusted a rehearsal's handshake key

Status: fixed. Found by review of earlier fixes.

A rehearsed restore had the root sign a handshake key that is later than the running group's, just as a real one does. Someone with a spare machine's files, on a vehicle's path, could offer that key,
read the vehicle's reports, and acknowledge them unsaved. A vehicle cannot tell the two apart, so the command must.

`restore --from URL --rehearse` founds the group under a new root, and copies none of the real authority's secrets.
`the_running_groups_vehicles_refuse_a_rehearsals_handshake_key` and `a_rehearsal_from_the_archive_has_the_reports_and_serves_only_its_own_vehicles` show it.

Copied servers take a new series only from the root that their disks name. So for `restore --in-place --rehearse` that root signs the handshake key under another label, which servers accept and vehicles do not know.
The series that shuts the group is always signed so, since it comes before the roll call that catches a forgotten `--rehearse`. A later `rekey --fresh`, `recover` or `unsafe-recover` does the same, if both the folder's key and the group's
are of that kind. `restore --in-place` without the flag ends that. `the_running_groups_vehicles_refuse_the_handshake_key_of_a_rehearsal_in_place` shows it.

The cost is that no rehearsal can be tried with a real vehicle's credentials. One that is enrolled from the rehearsal's folder starts with its key, and is served until that is replaced.

The copies themselves hold the keys that the running group had when they were taken. No command on the spare machines can change that, so the guide treats them as any other copy of a server's files.
