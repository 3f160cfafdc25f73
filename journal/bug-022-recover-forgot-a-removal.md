# Bug 22: `recover` forgot the removal of a stolen server

Status: fixed. Found by the review of 7bb62ac.

A provisioner's server was stolen, and removed away from the root key. `recover` dropped the removal, and the thief was given the new keys.

It kept only the removals of servers that the folder listed, and took only those as stolen.

Every removal that any directory has is now kept, unless `--reinstate` names it, and any id may be named as stolen. The cost is that a thief's false removals of unused ids stay until they are reinstated, for which the flag takes ranges.

`commands/recover_forgets_a_removal.py` and `a_removal_a_blocked_name_and_a_setting_from_elsewhere_outlive_every_recover` show it.
