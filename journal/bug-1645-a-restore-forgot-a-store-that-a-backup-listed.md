# Bug 1645: a restore forgot a store that its backups listed as left

Status: fixed. Found by a tester of restores.

The archive moved while two servers were down, and those began an unsafe recovery. The group was then restored from their disks and the new store. `erase --now` exited 0, while the old store had all 10 reports.

**Cause.** The list of left stores came from the latest record of the group alone. That was the survivors', which had gone back.

**Fix.** `Witnessed::add` takes from every source's record, and names each field, so that a new one cannot be missed.

**Cost.** Nothing tells an earlier record from that of another history. So a store that was declared wiped is listed again if an older disk names it.

**Test.** `sources/other_stores_with_reports.py left`.
