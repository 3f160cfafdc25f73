# Bug 32: `recover` forgot blocked names, and turned `autosplit` on

Status: fixed. Found by the review of 7bb62ac.

A blocked name saved reports in a site that was added afterwards.

Both were reset, since a thief may have written them.

`recover` now keeps every name that any server has blocked, unless it is given `--unblock-names`. It keeps `autosplit`, but no more eager than by default, since a split cannot be undone. `GET /v1/directory` shows the blocked names' hashes.

`commands/recover_forgets_settings.py` and `a_removal_a_blocked_name_and_a_setting_from_elsewhere_outlive_every_recover` show it.
