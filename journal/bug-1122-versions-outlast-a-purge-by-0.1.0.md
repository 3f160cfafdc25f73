# Bug 1122: `erase --now` passes over the versions that a purge by 0.1.0 left

Status: open. Found by a tester of upgrades.

0.1.0 purges a vehicle from a bucket with versioning. After the upgrade, `erase --now` is repeated with a key that may delete versions. It exits 0, and an earlier version still has the reports.

By reading, 0.1.0 marks the purge done without looking at versions, and both `storage/src/archive/earlier_versions.rs` and `cli/src/purging.rs` see to them only while a purge is under way.
`erase --now` could list them even if the purge is done. No fix has been tried.

The open case is `testing/reproductions/released/versions_outlast_an_old_purge.py`.
