# Bug 603: a later disk costs the last entry of older snapshots

Status: fixed wherever a source can tell. Any other last batch is [written out](reports-that-a-restore-leaves-behind.md). Found by [the check of restores from disks](the-check-of-restores-from-disks.md), with seed 11 of its random restores.

Snapshots of all five running servers have a shard's last report, which was acknowledged. The group runs on, compacts, and has a blackout.
A restore from the snapshots and one later disk often lost that report. The command said that the disks lacked some reports, and reads that needed them were refused, so no answer was wrong. It cost at most the last batch of each shard.

A later backup in the store did the same, with no later disk at all.

`end_of_agreement`, in `restore/src/sources.rs`, takes a snapshot's entry only if it can show that the base has it.
A server saves its commit index lazily, the base has a later term, and the base's log no longer has the entry, so nothing showed that.

Two rules came first:

- **A later entry of the same term is known to be committed.** Every source's segments remember the entries that ended them, long after the log has gone. This needs only one disk, and holds during a move.
- **All but two of the shard's holders have it, and none of them has heard of a later term.** Any later leader needed the vote of one of those. At rest that is three of five, and during a move it is four of six. A disk counts only if its own directory names no other holder.

If the leader changed before the next segment ended, and too few disks were given, no source said whether that last batch was committed.
So **a shard's state now remembers the last entry of each of its latest 1,024 terms.** Any later backup or disk then says just which of a snapshot's entries stand, whatever the voters were.
That needs group version 2, so the two rules stay for snapshots from before it. If they fail, the batch is left out, and the command says so.

| Option | Why not |
|---|---|
| Keep an entry of unknown fate, as Raft does | Raft does so only where no later entry has its place. Here the later source has counted that number. If the entry was overruled, a vehicle that restarted with an empty outbox, or one with a new key, had other bytes acknowledged under it. A query would give the wrong ones, with no error |
| Check the batch against each session's running hash | The later source has only the hash of the whole session, and the reports in between are the ones that are lost |
| Save the commit index before each ack | It costs a sync for every batch |
| End a segment at every change of leader | The entry that ends it is of the new term, so it does not say where the old one ended |

The first rule at first replaced the plain one, that a disk's own commit index covers every earlier entry in its log. That lost the earlier terms' reports of disks that had been cut since, as `released/unfinished_restore_in_place.py` showed. Both are now used.

The case is `later_disk_costs_the_last_entry.py`. It now takes its snapshots as soon as the last reports are acknowledged. That failed three runs of three before the fix, and none of twelve after it. Its case `two` needs the first rule. It failed once in 17 runs, on a busy machine, and we did not learn why: either a leader changed, or the report had been acknowledged by the other three servers. It now waits until one of the two disks has every last report, and exempts none.

The simulation's `last_batches.rs` changes the leader straight after the snapshots, at rest and during a move. Both tests fail without the terms. A third shows that an overruled batch stays out.

**What is left cannot be fixed.** Take one snapshot from group version 1 whose last batch is not known to be committed, and a later backup. In one history the batch was committed. In another it was overruled, and the vehicle restarted and sent other bytes under that number.
The two backups differ only in the session's running hash, which cannot be checked without the reports that are lost. So a restore that keeps the batch in the first history gives wrong bytes in the second.
If the vehicle has sent nothing since, that hash does prove the bytes. It is the same, though, if the batch was overruled and the next leader saved the retry. To keep the batch would then give the report a date that it never had.
The same holds for a term that the state has forgotten. `released/last_batch_of_version_1.py` checks that such a batch is written out.
