# Bug 129: vehicles trust a rehearsal's handshake key

Status: open.

It is fixed for a rehearsal from the archive, and open for one in place.

A rehearsed restore had the root sign a handshake key that is later than the running group's, just as a real one does. Someone with a spare machine's files, on a vehicle's path, could offer that key,
read the vehicle's reports, and acknowledge them unsaved. `rekey --fresh` on the running group ends that for each vehicle that has handshaken since, as the guide says.

A vehicle cannot tell the two apart, so the command must. `restore --from URL --rehearse` now founds the group under a new root, and copies none of the real authority's secrets. The cost is that such a rehearsal
cannot be tried with a real vehicle's credentials. `the_running_groups_vehicles_refuse_a_rehearsals_handshake_key` and `a_rehearsal_from_the_archive_has_the_reports_and_serves_only_its_own_vehicles` show it.

That does not carry over to `restore --in-place --rehearse`, for which nothing has been built. The copied servers take a new series only from the root that their disks name, so they would need a way to change roots
that no thief could use on the running group. Even then, the copies hold the handshake key that was in use when they were taken, so the running group needs a `rekey --fresh` after that.

`known_issue_129_the_running_groups_vehicles_refuse_the_handshake_key_of_a_rehearsal_in_place` shows what is left.
