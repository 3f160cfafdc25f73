# Bug 2261: a stop on a slow disk leaked log files

Status: fixed in part. It is open for a kill or a power cut. Found by a run of the storage tests on a machine with a load of 150. It cost space only, and is in 0.2.0 too.

`any_mix_of_changes_reads_back_as_replication_expects_and_the_log_stays_small` failed once, with 482,028,186 bytes left where 63 MiB is usual. Our first guess, that it measured before a reclaim had ended, was wrong.

**Cause.** If the last sync took 25 ms, a spare file is passed over and not reused, and the next reclaim deletes it. But the engine makes the same call to rename its spares as it closes.
So all of them were passed over, and no reclaim followed. At the next start the engine ignored them, since a hole parted them from its newest file. They stayed until the log was next wiped, and each such stop could add 22 files.
With every sync taken for slow, the test failed in three runs of three, with 482,027,949 to 483,286,761 bytes left.

**Fix.** A spare is passed over only for a file that the writer waits for. Any that still wait for a reclaim are deleted as the log closes. A stop on a slow disk now takes the syncs that it takes on a quick one.
The same three runs left 63 MiB each. That test is unchanged, and `a_stop_on_a_slow_disk_leaves_no_spare_file_behind` fails without either half of the fix.

We did not have each start delete whatever lies before a hole, since a hole can be damage, and those files the last copies of entries. So a kill or a power cut that leaves a hole still leaves them to the next wipe.

**What is left.** Two tests named `known_issue_2261_...` start from the files that a kill would leave, and then reclaim and restart. After a usual reclaim that strands nothing.

| Before the kill | What makes the hole | Files stranded |
|---|---|---|
| A slow sync, and then a quick one | One spare is passed over, and the next is reused | 1 |
| A log of 32 files was reclaimed, where 16 is usual | The engine keeps the oldest 23 as spares, and deletes the rest | 21 |

The second needs no slow disk, which we had not expected. No test cuts the power.
