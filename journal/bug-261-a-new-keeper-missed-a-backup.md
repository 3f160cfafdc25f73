# Bug 261: a keeper that had just started missed a backup that was being replaced

Status: fixed.

Found by a tester of the table, by reading.

A listing can miss a backup that is replaced meanwhile. A keeper therefore forgets none that it has seen, but in its first round, which is all that `table --once` has, it has seen none.
When a child's was missed, the table of vehicles took the parent's word, so a revoked vehicle was shown as not revoked, and the command exited 0.

The keeper now also lists the shards' folders, which stay while a backup is replaced. It lists again, up to five times, each one in which it saw no backup. The cost is one more listing for each group in each round.

`answers/keeper_misses_a_replaced_backup.py` has a store leave the children out of its listing of all backups. It was broken before the fix, and holds after it. The race itself has not been seen with a real store.
