# Bug 941: a test stopped its group before the first backups

Status: fixed, in the test. Found by a run of CI in a fresh clone, on a busy machine.

`released/unfinished_restore_in_place.py` failed once in its set-up. The restore was refused, since shards 1 to 3 had no backup.

The cause is from reading: the script stopped the group without waiting for its first backups. It now waits until each shard has one. What it checks is unchanged.
