# Bug 302: a restore from the archive forgot a site that no backup had

Status: fixed. Found by a tester of the operator's tools.

A site was added while the archive was paused, and every disk was then lost. `restore` said nothing of its shard, and the new group refused its vans. The next site to be added was given their prefix, so they reported into another site's shard, which could be in another region.

The restore took its roots from the backups alone, though the authority's folder had a record of that one.

It now takes the folder's confirmed roots too. One that has no backup begins empty, at the site of its home's name or else in its region, and `restore` names it before it asks. No format changes.

A site that neither a backup nor the folder knows of still cannot be restored.

`restore_forgets_a_site_that_no_backup_has.py` fails without the fix.
