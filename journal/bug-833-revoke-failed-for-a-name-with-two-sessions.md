# Bug 833: `revoke NAME` failed for a name with two sessions

Status: fixed. Found by a tester of untried leads.

An old copy of the authority's folder enrolled a name again, offline and with another home. Nothing can prevent that. But `revoke NAME` then exited 1, and both trackers went on.

It now revokes every session that is registered under the name, or that the folder lists under it. It still refuses, and gives the ids, if only a hash links one of them to the name, since that may be another vehicle.

The refusal was deliberate, and a test in `names.rs` asserted it. That test now expects it only away from the folder. The cost is that an operator who wants to stop only one of the two must give its id.

The case is `commands/an_old_folder_makes_revoke_fail.py`.
