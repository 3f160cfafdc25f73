# Bug 42: a lost site's prefix passed to another site

Status: fixed.

Two sites were added again in another order after `restore --in-place`, and European reports were stored in America.

The copy did not know of the later prefixes, and gave out the next one to whichever site came first.

The restore now signs a *reservation* for each prefix that the backups or the folder know of and the copy lacks. The group skips those unless one is asked for by number, and the root key confirms it only for the site on record.
The message that asks for a root changed with that. [Two cases are beyond it](../docs/limits.md#new-sites-and-regions): when nothing knows of the prefix, and a restore from the archive while only some of the sites have been added again.

`histories/in_place_sends_a_fleet_abroad.py` and `sites_that_a_restore_has_lost_get_their_own_prefixes_back_with_their_revocations` show it.
