# Bug 113: an erasure in a site that a restore had undone never reached the archive

Status: fixed. Found by review of earlier fixes.

A site was added after a cold copy, and one of its vehicles was erased. The group went back to the copy before the purge, and the archive kept the reports for good.

`restore --in-place` repeats an erasure in the shard that has the session, and no shard had that prefix.

The first root of each region already looks after the folders of such prefixes. Each of its sweeps now also carries out the erasures that their last backups had yet to finish. That costs a reading of those backups at each sweep. To erase another of that site's vehicles was [bug 217](bug-217-a-vehicle-of-a-lost-site-cannot-be-erased.md).

`erasure_misses_a_lost_site.py` shows it.
