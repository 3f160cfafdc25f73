# Bug 270: a site that was added again waited hours to repeat an erasure

Status: fixed. Found by review of the fix of [bug 254](bug-254-an-erasure-was-forgotten-when-its-site-was-added-again.md).

The root of such a site learns of erasures from the first root's backup, which it reads at each sweep. If it had found none in the old store, and swept a new one before that backup came, the erased reports stayed there until the next sweep, up to 6 hours on. Once the backup had come, `status` listed nothing.

That root's sweeps now start 5 s apart, in each new store and under each new leader, and the wait doubles until it is the usual one. So the repetition is late by about as long as the backup was, and `status` names the shard that cannot be backed up until then. That also covers a store that begins with an old copy of the backup. The cost is up to 13 more sweeps each time, for those roots alone.

`status` still does not list the erasure between the backup's arrival and that sweep.

`histories/erasure_is_forgotten_when_its_site_is_added_again.py moved late` failed without the fix.
