# Every restore founds a new group

## The problem

136 of the first 351 bugs were about restores, snapshots and rehearsals (model-labelled). `restore --in-place` kept the lost group's identity and folder, booted old disks as members, and then inferred from eras, uptimes, dates and majorities who had followed whom.
Booting could destroy that evidence (bug 343), and a rehearsal shared the real root (bug 322). Each fix added a sign to guess from.

## The design

There is one restore. It reads *sources*, and founds a group with its own id, secret, certificates and folder in the store. A source is a store (`--from`) or a stopped server's data directory (`--disk`). **No old disk is ever booted or written.**

1. **Survey.** Read each shard's backup, and replay each disk's checkpoint and log into the same form. A disk that a server has locked is refused, and so is one of another group.
2. **Choose each shard's base,** by a pure function (`server/src/restore/sources.rs`). Drop every source whose last drafted entry is in another that is longer. Of the rest, take the one that Raft would elect. Raft's own empty entries count only in that second step, since snapshots that serve nobody still hold elections.
3. **Nothing goes back behind any source.** The base has all that its ancestors had. A source that *forked* from it gives its revocations, ended keys and erasures, and its dates since the fork become a lost span. So a wrong choice between two forks costs reports, which are then refused, and never an answer.
4. **Disks fill in what was not archived.** Each disk offers its segments and its log as ranges of positions, up to where it leaves the base's line: its last entry that is known to be committed, or the first blackout or cut that the two do not share.
   For each of the base's local segments, the ranges are tiled, and the reports are written again as objects of the new group, without the erased ones. A part is rebuilt from parity if need be. What no disk has is lost history, which is listed before consent and refused to readers.
5. **The base's counts stand.** A report that the store counts and no disk has keeps its number, and a read of it is refused. Only what no source knows of is renumbered.
6. **Every blackout in a restore with disks is a lost span,** as it was in place, since any may have been a return to snapshots.
7. **A rehearsal always has its own root and id,** so nothing that is signed there means anything to the real group.
8. **A real restore is refused while the old group plainly runs:** if its servers answer a roll call in the store, or on their API. If a store has several groups of this root, the operator must name one.

A group with no store gives `--to URL` for the new one's, and `--revoked FILE` for what no backup can say.

## Options

| Option | Why not |
|---|---|
| Old servers boot as read-only sources, on a root-signed order | It needs a new server mode, a protocol and replay protection, and the disks must boot and talk before the order reaches them, which is bug 343 |
| Stamp each stopped disk into a new history, and boot it | It keeps the identity and the store's folder, so strays, claims and rehearsals that share a root all stay |
| Begin from the disks, and repeat the backups' endings | It goes back behind the store, which caused 45 bugs, and gives up the reports that were archived since the copy |
| Match the disks' segments to the backup's by fingerprint | A later compaction or purge changes every fingerprint, and the log's tail matches no segment |
| Hand the rebuilt parts to the new servers' folders, so that no store is needed | Five plain copies of all history would lie outside any erasure's reach, on the operator's machine and beside each server's keys |
| Refuse forks, and have the operator leave one side out | That drops the other side's revocations, and a follower's uncommitted tail looks like a fork |

## What it costs

- Every disk must be readable from one machine, and all unarchived history passes through it. The disks' logs are held in memory.
- A restored group always has an archive.
- Servers get new numbers, folders and empty data directories. Readers need the new `group.id`, and the table has a new path.
- A rehearsal can no longer become the real group. Run the command again without `--rehearse`.
