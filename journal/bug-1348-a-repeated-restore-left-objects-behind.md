# Bug 1348: a repeated restore left objects that no purge found

Status: fixed. Found by a tester of restores.

A restore failed near its end, and was repeated with fewer disks. `erase --now` later exited 0 while the new group's own folder had 130 of the van's 150 reports.

**Cause.** The first run's objects had flushes that the manifest had yet to count, so a sweep took them for uploads under way.

**Fix.** Before it founds the group, `restore` deletes every object in that folder which it does not use.

**Test.** `sources/repeat_with_fewer_disks.py`.
