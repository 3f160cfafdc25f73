# Bug 125: a second restore, from a later copy, brought erased reports back

Status: fixed. Found by review of earlier fixes.

A vehicle was erased at 50 reports. The group went back to a copy that had 10, and then to a later one that had all 50. A query gave 40 of them.

The first restore repeated the erasure only as far as its own copy went, and the second read only the latest backups.

The store now keeps each shard's last backup from every history that a restore has ended. `restore --in-place` repeats the erasures of all those since its copies were taken. That costs about one more backup of each shard for each restore. [Bug 126](bug-126-a-repeated-erasure-goes-by-numbers.md) is what remains.

`second_restore_undoes_erasure.py` shows it.
