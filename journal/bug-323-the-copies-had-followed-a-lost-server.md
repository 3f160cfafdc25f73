# Bug 323: the copies had followed a lost server

Status: fixed. Found by review of the fix of [bug 269](bug-269-some-disks-of-a-lost-history-are-still-let-in.md).

Four of five servers were put back on snapshots. The fifth kept its disk of the lost history, and was either never stopped or started twice. The snapshots followed its longer logs, which list segments that they lack.
`restore --in-place` said that it had succeeded, and four of five queries then got no answer, even for the reports that the copy had. So did two of four when only three of twelve servers were put back, on copies of their files.

The command went by the era in which most disks end. In the first case all of them end in the same one, and in the second most are of the lost history.

It now also refuses a server that has run without most of the others, or without three known copies (`DiskPast::that_ran_on`). Such a server has an era which they lack, from an earlier process, or has been in its last era for longer than they have been up.
Only the command changes what it does. `GET /v1/replicas` gives two more numbers, and nothing more is saved.

The cost is that sound snapshots need `--trust-later-disks` if some were booted early enough to begin an era before most were up.
The signs last only as long as the processes. Snapshots that have followed a lost server, and have then been started again, look like any group after a blackout, and the [limits](../docs/limits.md#a-restore) say so.

`lost_disk_prevails_over_the_copies.py` failed without the fix, with `running`, `twice` and `wide`. With `two`, where only two of five disks go back, the group keeps every report, as it did before.
