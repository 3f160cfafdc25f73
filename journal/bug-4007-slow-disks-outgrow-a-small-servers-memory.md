# Bug 4007: slow disks amid a backlog outgrow a small server's memory

Status: open. Nothing is lost. A tester of the system's limits found it, and no fix has been tried.

Six servers of 1 GiB took 900 reports a second, as the guide allows. The fleet came back from an hour without coverage, and one site's syncs took 500 ms for 50 s. The kernel killed that site's servers in three runs of four.
With no slow disk a server used 608 MiB, and with no limit up to 1,194 MiB. Both came back when they were started again.

By reading, the bounds count flushes and know nothing of the machine. A server takes entries until 14 flushes are unwritten, which is 448 MiB.
Beside those it has a memtable of 32 MiB for each replica, up to 96 MiB of log for each shard that it leads, and the encoded parts of the flushes that are being written.

The cure is one budget in bytes for all of those, which follows the machine's or the cgroup's limit.

The expected failure is `known_issue_4007_unwritten_flushes_fit_in_what_is_left_of_1_gib`. It holds only the bound on flushes to the measured figure, since the kill itself needs a cgroup and a quiet machine.
