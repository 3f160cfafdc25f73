# Bug 217: a vehicle of a site that a restore has lost could not be erased

Status: fixed. A tester of the fix of [bug 202](bug-202-a-vehicle-that-only-a-lost-history-knew-could-not-be-erased.md) found it.

A site was added after a cold copy, and a van's 10 reports were archived there. The group went back to the copy. `erase` then failed, and asked whether the van had been enrolled in another group. Its reports stayed in the store.

An erasure was recorded by the shard that has the session's prefix, and none had.

The first root of each region already looks after such a site's folders, and its purges already read them ([bug 113](bug-113-an-erasure-missed-a-lost-site.md)). Those roots now record the erasure too.
If the site were added again before the purge, its new log would know nothing of it. So they purge at once, and the erasure is answered only when the bytes are gone, with or without `--now`.
That costs a purge of each such root's own history for each vehicle. No format changes.

The directory does not say which region the site was in. So if some store is used by no region that has a root, the command refuses, and says to add the site again.

`histories/van_of_a_lost_site_cannot_be_erased.py` shows it, also with a root that has split.
