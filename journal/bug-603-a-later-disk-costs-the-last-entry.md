# Bug 603: a later disk costs the last entry of older snapshots

Status: fixed. Found by [the check of restores from disks](the-check-of-restores-from-disks.md), with seed 11 of its random restores.

Snapshots of all five running servers have a shard's last report, which was acknowledged. The group runs on, compacts, and has a blackout.
A restore from the snapshots and one later disk often lost that report. The command said that the disks lacked some reports, and reads that needed them were refused, so no answer was wrong. It cost at most the last batch of each shard.

A later backup in the store did the same, with no later disk at all.

`end_of_agreement`, in `server/src/restore/sources.rs`, takes a snapshot's entry only if it can show that the base has it.
A server saves its commit index lazily, the base has a later term, and the base's log no longer has the entry, so nothing showed that.

An entry now also counts as committed if three different voters' disks have it, and none of them has heard of a later term. Any later leader needed the vote of one of those three, and so has the entry.
A disk counts only if its own directory has the shard at rest, since a move changes who the voters are. So a shard that was moving, or of which fewer than three disks are given, can still lose its last batch, and the command says so.
The simulation does not restore from disks, so this rule rests on that argument and on the case below. Nobody else has tried to break it.

The case is `later_disk_costs_the_last_entry.py`. It now takes its snapshots as soon as the last reports are acknowledged. That failed three runs of three before the fix, and none of twelve after it.
