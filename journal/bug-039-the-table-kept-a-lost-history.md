# Bug 39: the table had both histories

Status: fixed. Found by the review of 7bb62ac.

After `restore --in-place` had undone a split, the table had two reports for one sequence number, and kept a vehicle's reports after `erase --now`.

The keeper followed every backup in the store, and so the lost children's too.

It now asks the same function as `restore` does ([bug 37](bug-037-a-restore-followed-a-lost-split.md)), and takes a lost shard's files out of the table. It deletes earlier versions at once then, so a query that is under way may have to be run again. After each new series of keys it reads every backup once more.

`table_keeps_a_lost_split.py` and `table_keeps_lost_history.py` show it.
