# Bug 152: one lost store made `restore --in-place` drop every region's backups

Status: fixed.

A group of two regions went back to a cold copy, and one region's store failed every read. The guide says to give that region's revocations with `--revoked`.
The command then read neither store. The other region's shards repeated their own revocations and erasures once they were open, but the group forgot its blocked names, and a site that was added later accepted such a vehicle.
It was found by review while [bug 148](bug-148-restore-took-an-unmounted-store-for-an-empty-one.md) was being fixed.

With `--revoked`, any error in reading the backups meant that there were none. The command now leaves out only the stores whose backups it cannot read, and names each.

`one_lost_store_drops_every_backup.py` was broken before the fix, and holds after it.
