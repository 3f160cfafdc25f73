# Bug 1221: an unfinished unsafe recovery outranked disks that had more

Status: fixed. Found by the judge of restores from random sources.

Two servers fell behind, and the other three were lost. An unsafe recovery cut the two logs, and waited for more servers. A restore was then given those disks, and a snapshot of a lost one.
It dropped the reports that only the snapshot had, and advised wiping it.

**Cause.** A log that has been cut always outranked one that had not, since it may have given the lost numbers out again.

**Fix.** One that still lacks three voters, and has saved no report since its cut, gives way to a source that has its reports and more. Its endings are taken, as from any fork.

**Test.** `sources/snapshot_beside_an_unfinished_recovery.py`.
