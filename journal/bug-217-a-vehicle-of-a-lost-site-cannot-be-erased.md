# Bug 217: a vehicle of a site that a restore has lost cannot be erased

Status: open. A tester of the fix of [bug 202](bug-202-a-vehicle-that-only-a-lost-history-knew-could-not-be-erased.md) found it.

A site was added after a cold copy, and a van's 10 reports were archived there. The group went back to the copy. `erase` then failed, and asked whether the van had been enrolled in another group. Its reports stayed in the store.

An erasure is recorded by the shard that has the session's prefix, and none has. The entry for [bug 113](bug-113-an-erasure-missed-a-lost-site.md) notes that limit. But the error does not, and the [guide](../docs/erasure.md) says that `erase` reaches a vehicle that this history does not know.

No fix has been tried. Add the site again, and `erase` then works.

`histories/van_of_a_lost_site_cannot_be_erased.py` shows it, and is expected to fail.
