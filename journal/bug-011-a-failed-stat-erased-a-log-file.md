# Bug 11: one failed `stat` erased the newest file of the log

Status: fixed. Found by the review of 7bb62ac.

One `stat` failed as each of three servers started. They wrote over their newest log files, and a query was short while `status` said `healthy`.

`raft-engine` lists its folder for itself, and takes a file that it cannot look at for absent. The simulation cannot fail that call.

Recovery now gives the engine's file system the names that it has listed. Unless the engine has opened them all before it first reads or creates a file, the start fails with nothing changed, and is tried again.

The test is `saved/failed_stat_drops_a_log_file.py`.
