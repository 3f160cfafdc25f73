# Bug 136: a replaced machine that reboots counts as an intact disk

Status: open.

Server 5 is replaced, and the replacement saves a report with servers 1 and 2. Those two then start empty, the replacement is lost, and the first machine starts again on its old disk.
The shard elects a leader without the report, where it should stop. It takes three lost disks.

The fix of bug 4 judges only a process that claims to be recovered. One that has restarted claims less, and counts among the three that are not blank when all five vote. The others could tell, since their logs have
a later mark for that server than its own has.

The next step is for a recovering replica to name the last mark for itself in its own log, and to count as blank if the judge has a later one that was *used*. That needs care: an ordinary server also lacks its last mark if it
crashed just as that was made, and to call three such blank would stop a shard after a blackout with every disk sound. No such rule has been tried in the model yet.

The test is `known_issue_136_a_replaced_machine_that_reboots_is_not_the_third_disk_of_a_quorum` in `replication/tests/interleavings/replaced.rs`.
