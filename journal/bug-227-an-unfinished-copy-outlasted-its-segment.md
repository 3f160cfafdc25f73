# Bug 227: an unfinished copy of a piece outlasted its segment

Status: fixed.

Found by repeating the reproductions on a busy machine.

Two runs of about 150, of different cases, waited in vain for the servers' disks to be empty once everything had been archived. With the syncs of history slowed, that happened in the first round of three tries of three.

The archiver waits only so long for a compaction, and then uploads its inputs. A server that was making the compaction's parity stopped, and left its `.partial` file for a later attempt, which would never come. Only a pass of the scrub deleted such files, and only those that were an hour old. No report was at risk, and erasure and expiry deleted them. But they kept their room, and compactions are overtaken above all on disks that are full.

A folder now knows its unfinished copies. Every 10 seconds a server deletes those of pieces that the manifest no longer gives it.

`an_unfinished_copy_is_deleted_once_its_segment_is_archived`, in `crates/runtime/storage/tests/disk/copies.rs`, shows it.

[Bug 234](bug-234-tests-took-an-unfinished-copy-for-a-piece.md) is the tests' side of the same failure.
