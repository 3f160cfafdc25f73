# Bug 50: no purge ended after a restore from before a move

Status: fixed. Found by the review of 7bb62ac.

After `restore --in-place` from a copy that was older than a move of a replica, `erase --now` waited for ever, and the erased reports stayed in the archive.

The store had the lost history's count of moves, so each sweep took its own shard for revived former voters, and deleted nothing.

Each history now keeps its own counts, and an unsafe recovery outranks any move that it may have lost. It costs nothing.

`purge_never_ends_after_restore.py` shows it.
