# Every restore founds a new group

## The problem

136 of the first 351 bugs were about restores, snapshots and rehearsals (model-labelled). `restore --in-place` kept the lost group's identity and folder, booted old disks as members, and then inferred from eras, uptimes, dates and majorities who had followed whom.
Booting could destroy that evidence (bug 343), and a rehearsal shared the real root (bug 322). Each fix added a sign to guess from.

## The design

There is one restore. It reads *sources*, and founds a group with its own id, secret, certificates and folder in the store. A source is a store (`--from`) or a stopped server's data directory (`--disk`). **No old disk is ever booted or written.**

1. **Survey.** Read each shard's backup, and replay each disk's checkpoint and log into the same form. A disk that a server has locked is refused, and so is one of another group.
2. **Choose each shard's base,** by a pure function (`restore/src/sources.rs`). Drop every source whose last drafted entry is in another that is longer. Of the rest, take the one that Raft would elect. Raft's own empty entries count only in that second step, since snapshots that serve nobody still hold elections.
3. **Nothing goes back behind any source.** The base has all that its ancestors had. A source that *forked* from it gives its revocations, ended keys and erasures, and its dates since the fork become a lost span. So a wrong choice between two forks costs reports, which are then refused, and never an answer.
4. **Disks fill in what was not archived.** Each disk offers its segments and its log as ranges of positions, up to where it leaves the base's line: its last entry that is known to be committed, or the first blackout or cut that the two do not share.
   For each of the base's local segments, the ranges are tiled, and the reports are written again as objects of the new group, without the erased ones. A part is rebuilt from parity if need be. What no disk has is lost history, which is listed before consent and refused to readers.
5. **The base's counts stand.** A report that the store counts and no disk has keeps its number, and a read of it is refused. Only what no source knows of is renumbered.
6. **Every blackout in a restore with disks is a lost span,** as it was in place, since any may have been a return to snapshots.
7. **A rehearsal always has its own root and id,** so nothing that is signed there means anything to the real group.
8. **A real restore is refused while the old group plainly runs:** if its servers answer a roll call in the store, or on their API. If a store has several groups of this root, the operator must name one.

A group with no store gives `--to URL` for the new one's, and `--revoked FILE` for what no backup can say.

## The attack on paper

Someone who did not write the design tried the family's bugs on it before it was built.

| Attack | Answer |
|---|---|
| A stolen server's disk has a forged long log | Disks of removed servers are refused without `--trust-removed-disks`. No disk undoes a revocation or an erasure that a tagged backup has. A forged disk that the operator vouches for can still forge reports |
| Sources disagree about a split | Any sign of a split counts. A fork's revocations are applied after the tree is chosen, in whichever shard has the session. A child of one fork under a parent of another is refused |
| One fork revoked a vehicle, and the other gave it a new key | It is revoked |
| A shard has no source, or only a stale disk | All time after its last known entry is a lost span, and the table says so before consent. With no backup, 64 prefixes are skipped |
| `erase --now` succeeds while the old disks have the reports | It did, in the first run of the test (bug 502). The old servers now count as leftovers until they are declared wiped |
| A thief answers the roll call for ever | `--despite-running` |
| A region's reports cross a border | Each region has its own store, by `--from` or `--to`. They do pass through the operator's machine, as before |
| The new key must outbid every fork's | It is dated after the folder's, and after every source's |

## What failed

- Every follower's uncommitted tail counted as a fork, whose revocations win. That would have revoked again a vehicle that was revoked before the copy and enrolled again after it. A fork now gives its endings only if it has one after the parting.
- Segments were cut only where the longest disk ended. One later disk among four copies then *cost* 14 of a van's 54 reports: it had only a share of a segment whose first half the copies had. A segment now ends wherever any disk does.
- On a read-only mount every log was left out with a warning, since the log's engine makes a lock file. It now reads through a folder of links, and a log that cannot be read is an error.
- The guide said to delete the old folder once `status` was healthy. But a purge that the new group inherits waits for that folder, and keeps it degraded.
- The lost flush began at each shard's last *report*, so an export of dates from before the loss was refused in any idle shard. It now begins where the disks end.

## Options

| Option | Why not |
|---|---|
| Old servers boot as read-only sources, on a root-signed order | It needs a new server mode, a protocol and replay protection, and the disks must boot and talk before the order reaches them, which is bug 343 |
| Stamp each stopped disk into a new history, and boot it | It keeps the identity and the store's folder, so strays, claims and rehearsals that share a root all stay |
| Begin from the disks, and repeat the backups' endings | It goes back behind the store, which caused 45 bugs, and gives up the reports that were archived since the copy |
| Match the disks' segments to the backup's by fingerprint | A later compaction or purge changes every fingerprint, and the log's tail matches no segment |
| Hand the rebuilt parts to the new servers' folders, so that no store is needed | Five plain copies of all history would lie outside any erasure's reach, on the operator's machine and beside each server's keys |
| Refuse forks, and have the operator leave one side out | That drops the other side's revocations, and a follower's uncommitted tail looks like a fork |

## How it was checked

`restore_from_disks.py`, `restore_from_two_forks.py` and `rehearsal_has_nothing_for_the_real_group.py` run on real processes. The recorder held with `--restore disks` on seeds 2, 4 and 7, for 40 s each.
Its first runs failed on one rule of its judge, which took every report that a restore kept to be from before the copy. That rule was dropped, so those reports are now judged like any other.
It has met no group of more than a dozen servers. Others have since [checked the code](the-check-of-restores-from-disks.md), and [followed the guide](a-stranger-restores-a-group.md).

## What it costs

- Every disk must be readable from one machine, and all unarchived history passes through it. The disks' logs are held in memory.
- A restored group always has an archive.
- Servers get new numbers, folders and empty data directories. Readers need the new `group.id`, and the table has a new path.
- A rehearsal can no longer become the real group. Run the command again without `--rehearse`.
- Where the store has counted reports that no disk has, a query that reaches the last report before them is refused without `--skip-lost`, even if its dates end sooner. In place, those numbers were given out again.

## What stays

The guessing is gone from the servers too. They had judged by eras and uptimes whether a disk might join a restoration, and had a *shut* mode in which Raft took disks of any age. Two rules replace that:
only an empty server passes from one history to another, and no server runs in a restore that is unfinished or a rehearsal. So 0.1.0's command can no longer restore today's servers in place.

| Stays | Because |
|---|---|
| The check of each frame's history, and the order of two signed restorations | A lost history's disk may still be started beside a group that 0.1.0 restored |
| Cuts, strays, keepers of lost sites, pedigrees and claims on a store | Such a group's store still has the lost history's objects, which erasures must reach. Unsafe recoveries use the first two too |
| Each disk's list of eras | 0.1.0 may take the disk back until the upgrade is finalised, and its commands expect the list in an answer |

The cases about such groups now hand the servers back to 0.1.0 for each restore. The storm of restores gives the real reader and planner two copies of each disk, hot or cold, with or without a store that has lost objects.
Its [recoveries](survey-plan-order.md#the-storm-of-restores), like every simulated one, use the commands' planners. `folder_matrix.rs` restores from each kind of stale folder on real processes.

### What `--in-place` means now

It is the same restore, from stopped disks, after which the new group's files take the old ones' places in the group's folder. Programs that use `admin/`, `reader/` or `vehicles/` go on working.

It cannot also do what it did in 0.1.0, and turn *running* servers into the restored group. They would have to be handed the new group's secrets on the strength of their old keys, so a stolen or lost one could join it.
Their disks would also have to boot and talk first, which is bug 343. So it says to stop them. `restore_in_place.py` follows each refusal through to a refused read of the lost span.

A forgotten snapshot can still be started beside the new group. It cannot join or stop that, but unless it has a store it can serve vehicles that have yet to meet the new group, so the guide has its routes withdrawn.

The product's source hardly shrank. The commands lost about 1,900 lines and gained as many, most of them to read disks. Taking the servers' half out then saved 122 more, net, by `scripts/count-lines`. The guide went from 4,440 words to under 1,500.

## Harms that only words still guard

A review listed these. The restore's own are closed: a forgotten `--rehearse`, a forgotten store, a removed server's disk, and reused numbers that a source had counted. [The rest](guarding-the-archive.md#other-harms-that-only-a-warning-guarded) are each closed or explained.
