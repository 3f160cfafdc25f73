# Bug 603: a later disk costs the last entry of older snapshots

Status: open. Found by [the check of restores from disks](the-check-of-restores-from-disks.md), with seed 11 of its random restores.

Snapshots of all five running servers have a shard's last report, which was acknowledged. The group runs on, compacts, and has a blackout. A restore from the snapshots alone keeps that report.
A restore from the snapshots and one later disk often loses it. The command says that the disks lack some reports, and reads that need them are refused, so no answer is wrong. It cost at most the last batch of each shard.

The cause was read from the code, and not traced. `end_of_agreement`, in `server/src/restore/sources.rs`, takes a snapshot's entry only if it can show that the base has it.
A server saves its commit index lazily, the base has a later term, and the base's log no longer has the entry, so nothing shows that. A later backup as the base should do the same.

One rule may do: an entry is committed if three different voters' disks have it, and each has that entry's term as its own. It changes what a restore keeps, so it needs the simulation first, which does not yet restore from disks.
Until then, an operator who is told that the disks lack reports can rehearse without the later disk, and compare.

The case is `later_disk_costs_the_last_entry.py`. It does not show in every run, so it tries up to eight groups.
