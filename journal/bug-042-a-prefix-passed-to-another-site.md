# Bug 42: a lost site's prefix passed to another site

Status: fixed. Found by the review of 7bb62ac.

Two sites were added again in another order after `restore --in-place`, and European reports were stored in America.

The copy did not know of the later prefixes, and gave out the next one to whichever site came first.

The restore now signs a *reservation* for each prefix that the backups or the folder know of and the copy lacks. The group skips those unless one is asked for by number, and the root key confirms it only for the site on record.
The message that asks for a root changed with that.

`histories/in_place_sends_a_fleet_abroad.py` and `sites_that_a_restore_has_lost_get_their_own_prefixes_back_with_their_revocations` show it.

A later restore from the archive still gave an empty root to a reserved prefix below the last in use, and a revoked vehicle's report was saved there. Such a prefix now gets no root, and the roots after it count as added ones, which the root key confirms.
`add --resume` gives it back even to a site that the new group was founded with. `commands/archive_restore_fills_a_reserved_prefix.py` shows it.

That left a restore with no archive, from a folder that is older than the site. Nothing then knows of the prefix, and a vehicle's certificate does not name its site, so no server can tell.
Prefixes are given out in order, so a restore without backups now reserves the next 64 for nobody. `commands/in_place_forgets_a_prefix_that_nothing_knows.py` shows it.

That spends 64 prefixes, and the directory carries a signed reservation for each. The forgotten site's vehicles must be enrolled again.
Only the operator can know that a folder has missed more than 64, as when it has also missed an earlier restore of this kind, and must then give `--skip-prefixes`.
