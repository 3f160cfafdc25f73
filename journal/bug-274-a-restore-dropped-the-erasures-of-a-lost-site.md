# Bug 274: a restore in place dropped the erasures of a lost site's vehicles

Status: fixed. Found by a tester of the fix of [bug 254](bug-254-an-erasure-was-forgotten-when-its-site-was-added-again.md).

A site was added after a cold copy, and a van's 10 reports were archived there. The group moved to another store, and the van was erased. The group then went back to the copy, and so to the first store.
The 10 reports stayed in that store, though no query gave them, and `status` was healthy. An erasure that the first root had taken for such a van was dropped in the same way by a second return to the copy.

`restore --in-place` passed over each erasure whose session had no shard in the copies.

It now gives those to the roots that look after the lost site's folders ([bug 217](bug-217-a-vehicle-of-a-lost-site-cannot-be-erased.md)). While the group is shut, they answer once the erasure is in their logs,
so the restore does not wait for the purge. That costs a purge of each such root's history after the restore. No format changes.

No root takes it if the copies name no archive, if some store is used by no region that has a root, or if the root has been given up. The restore then names the session, and says to `erase` it later. `no_root_takes_a_lost_sites_erasure.py` shows that this works for copies that name no archive, whether or not the site is added again first. The other two cases have no test. There `erase` is refused until the site is added again, which `restore` also says.

`histories/restore_drops_a_lost_sites_erasures.py` shows both ways.
