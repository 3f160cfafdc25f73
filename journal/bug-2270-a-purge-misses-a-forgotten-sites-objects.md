# Bug 2270: a purge misses a forgotten site's objects

Status: fixed. Found by the developer who fixed [bug 2224](bug-2224-a-forgotten-site-came-back-with-its-revoked-vans.md).

An unsafe recovery forgot a site, and it was added again. `erase --now` said that a van's bytes were gone from the archive, and an object of the forgotten shard still had its report. An object of another van's given-up report was deleted.

**Cause.** Both logs have the same folder, and only a cut marks objects as another history's. So the new log takes the old one's for its own, and judges them by their flushes' numbers.

**Fix.** `add` [reserves a forgotten prefix](bug-2320-a-forgotten-sites-prefix-went-to-another.md). A root under a reserved prefix that has saved no report makes the last recovery's cut, as a log that lost entries does.
The old objects are then strays, which a purge reads and a sweep keeps. The root also repeats the endings in the old backup, so an erasure that the forgotten shard had not purged is finished.
A cut of an empty log loses nothing, so it is harmless if a later recovery repeats it.

**Cost.** That shard serves nobody until it has read the store.

**Test.** `histories/recovery_forgets_a_site.py purge`, and `histories/forgotten_site_keeps_its_prefix.py` for the unfinished erasure.
