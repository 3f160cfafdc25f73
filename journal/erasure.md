# Erasure

**The problem.** Privacy law requires that one vehicle's reports can be destroyed. They are in a third of their shard's files, mixed with other vehicles' under parity.
They are also in the shard's ancestors, in the archive, and in write-ahead logs. Until now nothing changed a durable segment but a merge, and nothing changed an archived one.

## Hide at once, and purge in batches

| Option | Why not |
|---|---|
| Encrypt each vehicle's reports under a key of its own, and destroy the key | The archive would no longer be plain Parquet, and nothing would compress. The key would be in logs, checkpoints and old disks, which is the same problem again |
| Rewrite at each erasure | One erasure costs all of a shard's history |
| Rewrite only the vehicle's part | Parity spans all three parts, and each file names its segment. It would save two thirds, but only when a batch has a single vehicle |
| **Filter in the leader, and later compact each segment into one that lacks the reports** | It won. Repair, moves and the deletion of old pieces needed no change |

None of the others was built. The list of erasures only grows, so a count names a set of them. A segment's id has such a count, and so does each stage of the work. Progress is then
a minimum over segments, disks and the store, and no stage keeps a list of its own.

## Where we left the design

- **The call goes from the root down.** The design had the open shard commit first, and repeat the call to its parent. Going down needs no new retry loop, since a closed shard already names its children.
  And a shard that says "erased" then speaks for all its ancestors.
- **The request names a count, and not a random id.** It can be repeated, and it destroys exactly what the operator was shown.
- **The answer waits out the last leader's lease.** Closed shards and feeds that are far behind are read without ReadIndex. Without the wait, a scripted test reads erased reports from a leader that is cut off.
- **The sweep had assumed that archived segments never change.** With an older manifest, it would have taken a purge's new object for an orphan.
- **A cold copy names objects that a later purge has deleted.** Replaying the erasure was not enough: every other vehicle's reports in them would have been lost. So a purge that finds its object missing reads the one that replaced it.

## The write-ahead log was the hard part

`raft-engine` keeps dead entries in its open file, in old files, in its `rewrite` files, and in up to 24 spare files. A spare that is reused still has its old bytes beyond the write position.

| Option | Outcome |
|---|---|
| Wait for the log to turn over | A quiet server takes years, and the `rewrite` files go only when they are mostly garbage |
| The engine's own forced purge | It moves on from a file that is not full. Our recovery takes such a file for damage, so a power cut during a purge would blank all five replicas |
| Write a new log beside it, and swap them | All five holders would stop at about the same moment |
| **Pad the open file to its end, have the engine copy what is live, and delete the spares behind its back** | It won. It needs the engine's `internals` feature, and two calls that panic if the disk fails |

A server that a shard has left never hears of its erasures, so it wipes its log after every such move. We first had it ask the engine whether the shard's entries were gone yet.
Five of the first 105 storms found reports in such a log a minute later: the engine goes on listing a group that has been cleaned. Now the log's writer notes the move itself.

## How we know that the tests can fail

The simulation searches every file of every member, and the store, whenever a purge is said to be done. We planted nine bugs, one at a time: keeping the spares, reusing one during a wipe, keeping the `rewrite` files,
not wiping after a move, not filtering the feed, not filtering an archived part, dropping one report too many, not waiting for the lease, and ignoring a hold.
The scripted tests missed the `rewrite` files and the hold at first, and each now has a test of its own.

## What 3,151 more storms found

Seven seeds found erased reports after a purge was said to be done. In six, such as 13000422, they were in an old `rewrite` file. A power cut can bring back some
of the files that the engine has deleted, and it then ignores those that lie before a gap. A wipe now deletes them, as it already did such `raftlog` files.

Seed 13002247 is not mended. An object outlasted its purge while one server saw a store of its own. By our reading, that leader swept the wrong store, and missed
nothing there because its manifest listed no object yet. A second server should have to confirm the sweep, as one confirms an upload.

## Not measured

The time that a purge of a full-size shard takes, and what a wipe adds to the wait for an ack under load. A wipe writes up to 16 MiB of padding, 256 KiB at a time, and copies the live log once, unpaced.
