# Bug 129: vehicles trust a rehearsal's handshake key

Status: open.

A rehearsed restore has the root sign a handshake key that is later than the running group's, just as a real one does. Someone with a spare machine's files, on a vehicle's path, can offer that key,
read the vehicle's reports, and acknowledge them unsaved. `rekey --fresh` on the running group ends that for each vehicle that has handshaken since, as the guide says.

No fix has been tried yet. A vehicle cannot tell the two apart, so the command must: a rehearsal should have its handshake key signed by a root that only its own test vehicles know.

`known_issue_129_the_running_groups_vehicles_refuse_a_rehearsals_handshake_key` shows it.
