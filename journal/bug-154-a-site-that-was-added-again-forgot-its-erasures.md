# Bug 154: a site that was added again forgot its erasures

Status: fixed.

Found by review of the fix of [bug 113](bug-113-an-erasure-missed-a-lost-site.md).

A site was added after a cold copy, and one of its vehicles was erased. The group went back to the copy, and the site was added again before any sweep, since the archive was paused. The store kept the erased reports for good. A later `erase --now` of another of that site's vehicles never ended.

The erasures in a lost shard's last backup were carried out only while no log had its prefix, and the new log had repeated none of them. The later purge waited for each server to wipe its files of the shard, and a shard that has never flushed has no folder, so none ever answered.

The root of a prefix that a restore has reserved now goes on carrying out the unfinished erasures of the last backups from before that restore, in the objects that are not its own. A server that has no folder for a shard says that it is clean, if the erasures lie in no flush. It costs such a root a reading of those backups at each sweep.

`site_added_again_forgets_its_erasures.py` shows both. A tester of the operator's tools found the endless purge too, after a plain restore in place, and `purge_waits_for_a_shard_that_never_flushed.py` shows that.
