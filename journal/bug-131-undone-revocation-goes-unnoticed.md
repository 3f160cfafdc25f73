# Bug 131: `root retire` missed a revocation that the root's thief had undone

Status: fixed. Found by review of earlier fixes.

A vehicle was revoked. A thief with the root key ran `enroll --replace --public-key` with the key that it had had, which ends a revocation. `root retire --stolen` then said that every vehicle
had the key that was on record, and whoever held that vehicle could go on reporting.

The command compared keys, and nothing outside the group records a revocation, since any admin can make one.

Only a replacement of the key can undo a revocation, and the group counts those. `enroll --replace` now writes that count in the authority's list, and `root retire` names each vehicle whose count differs.
Counting the list's lines would not do, since a repeated command adds a line and no replacement. Nor would a ticket's four bits, which a thief could bring round with 16 replacements.
So a session has four more, which were spare, and which never come round. A vehicle with 240 replacements or more is always named.

It costs a byte in each summary, and one more call in `enroll --replace`. A restore in place or an unsafe recovery repeats several lost replacements as one, so `root retire` can afterwards name a vehicle that no thief has touched.

`retiring_a_stolen_root_revokes_again_a_vehicle_whose_revocation_its_thief_undid` and `the_count_of_replaced_keys_outlasts_handshakes_and_snapshots_and_never_comes_round` show it.
