# Bug 41: `restore --in-place` forgot the revocations of a site that was added after the copy

Status: fixed. Found by the review of 7bb62ac.

Once the site was added again, its revoked and replaced keys worked. Listing such a vehicle in `--revoked` aborted the restore with the group shut.

The copy had no shard to repeat them in, so they were dropped.

They are now kept in `authority/lost-prefixes.json`. `add` gives them to the site's new shard after its prefix is claimed and before that is confirmed, so it never serves without them.
The cost is that only this copy of the folder can give the prefix back. With another, the site gets a new prefix, and its old vehicles stay refused.

`histories/in_place_forgets_added_sites_revocations.py`, `histories/cold_copy_forgets_a_new_sites_revocations.py` and `sites_that_a_restore_has_lost_get_their_own_prefixes_back_with_their_revocations` show it.
