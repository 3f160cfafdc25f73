# Bug 254: an erasure was forgotten when its site was added again

Status: fixed. Found by a tester of the fix of [bug 217](bug-217-a-vehicle-of-a-lost-site-cannot-be-erased.md).

A group went back to a cold copy from before it had an archive or a sixth site. `erase --now` of that site's van said that its bytes were gone. The site was added again, and the archive was set again. All 10 reports stayed in the store, and `status` was healthy.

The first root had taken the erasure, and had no store to search. By the time it had one, the site's folder was its new root's, whose log knew of no erasure. The same happened when the erasure had searched one store, and the group then moved to another.

Now no root takes such an erasure while no archive is set, and `erase` says to set one or to add the site.
And at each sweep, the root of a site that was added again reads the backup of its region's first root. It repeats in its own log, and purges at once, the erasures that it finds there for its prefix.
It believes only a backup from since the last fresh rekey. That costs such a root one more read of a backup at each sweep. No format changes.

If the first root's backup is not yet in a new store, the repetition waits for a later sweep. See [bug 270](bug-270-a-site-that-was-added-again-waited-hours-to-repeat-an-erasure.md).

`histories/erasure_is_forgotten_when_its_site_is_added_again.py` shows both ways.
