# Bug 131: `root retire` misses a revocation that the root's thief has undone

Status: open.

A vehicle was revoked. A thief with the root key ran `enroll --replace --public-key` with the key that it had had, which ends a revocation. `root retire --stolen` then said that every vehicle
has the key that is on record. Whoever holds that vehicle can report again, until `revoke` is repeated.

The command compares keys, and nothing outside the group records a revocation, since any admin can make one.

No fix has been tried yet. A session already counts the replacements of its key. If the list of vehicles gave that count, `root retire` could compare it with the lines in the authority's list.

`known_issue_131_retiring_a_stolen_root_names_a_vehicle_whose_revocation_its_thief_undid` shows it.
