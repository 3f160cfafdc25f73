# Bug 1122: `erase --now` passes over the versions that a purge by 0.1.0 left

Status: fixed. Found by a tester of upgrades.

0.1.0 purges a vehicle from a bucket with versioning. After the upgrade, `erase --now` is repeated with a key that may delete versions. It exits 0, and an earlier version still has the reports.

0.1.0 marked the purge finished without looking at versions, and later releases see to them only while a purge is under way.
A shard now reopens its finished purges when it reaches group version 3, as after a move of the archive. Until then `erase` says to repeat it after finalising.
Nothing is written again, but old erasures show as outstanding until one sweep has confirmed them.

The case is `released/versions_outlast_an_old_purge.py`.
