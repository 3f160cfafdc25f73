# Whose is what in the store

## The problem

`restore --in-place` and an unsafe recovery take a shard's log back. The history that is lost leaves backups, objects, holds and marks in the store, under names that the
present history goes on to use. Everything took them for the present history's, and a rehearsal on spare machines wrote to the running group's folder.

## The rule

**Everything in the store says which history wrote it. One history owns the store, and only that one changes it. It believes only what is its own, and of the rest it deletes
only reports that are erased or expired.**

| Thing | How it says whose it is | What follows |
|---|---|---|
| The store | The last entry of `owners/`. With none, it is the founding history's | Every upload, backup and deletion checks it. A restored group only reads until it has claimed the store |
| A claim | It follows a *roll call*, which the owner's servers answer through the store if they are running | A rehearsal cannot claim a running group's store. `--rehearse` never tries. A store that cannot be reached is not claimed |
| A backup | By the restoration in it | A backup from an earlier history counts only if the later one still has that very shard. `restore` and the table use one function for this. Erasures are repeated only from the copy's own history and later ones |
| An object | A log that is taken back records a *cut*, and the ids of later segments carry its mark | No two histories give one name to different reports. So a missing object can be made again from what a lost purge left, whatever the erasures are |
| An object that is another history's, or the last copy of a part that was given up | It is a *stray* | A purge writes it again without the erased reports, even if none is left, since a later cold copy may list it. It does so too for an object from before a cut of which no version is listed. Retention goes by the dates in it. A root does the same for the folders of children that no longer exist |
| A generation | It is kept under its history, and counts unsafe recoveries | A lost history's moves hold up no purge |
| A store that was left | A note in it says where the group went, by a move or by a restore in place | `restore` refuses to rely on it alone |
| A cursor | It has the history, and the count of unsafe recoveries | One from beyond a cut is refused, with the cut as the place to go on from |

After a blackout, a shard that cannot ask the store whether it is behind its backup waits until it can, or until the root key has spoken.
After an unsafe recovery, a shard repeats its last backup's revocations, replaced keys and erasures before it serves anybody.

## The options that lost

| Option | Why not |
|---|---|
| A new folder for each history, as a restore from the archive has | It copies the whole archive on the operator's worst day, and moves the table. Erasure must still reach the old folder, which a rehearsal must not touch, so it needs the roll call too |
| A flag for rehearsals, and nothing else | Forgetting it would destroy the archive |
| A heartbeat in the store | It writes all the time, even while the archive is paused |
| Delete what the lost history left | Those may be the last copies of acknowledged reports, and `restore` may have been a mistake |
