# Disaster recovery

## The problem

The archive held reports and nothing else. No manifest said which objects counted, and no session was there at all, so with the disks gone it could not bring a group back.

A cold copy of every disk could, and that was worse. To the servers it looked like a blackout. They took one step of the keys, as the lost group had done when it started
again after the copy, and granted the same nonces under them. Revoked vehicles were accepted, sequence numbers were given out again, and `status` said `healthy`. The guide told
the operator to run `rekey --fresh` first, and nothing checked that they had.

## One backup for three uses

Each leader keeps its shard's checkpoint in the store (`b6de4a6`). A restore, a table of the archive and the sweep all read that one object.

| Option | Why not |
|---|---|
| Rebuild sessions from the archived reports | Expiry and erasure break the running hash, and keys and revocations are in no report |
| Upload the checkpoint that is on disk | It is as of the last flush, so it can lack a revocation for an hour, and lists nothing that was archived since |
| Force a flush for each backup | Every revocation would make a small segment on five disks |
| **Make the checkpoint that a flush would make, and end no flush** | It costs the leader one pass over its memtable, off the loop |

Such a checkpoint counts reports that are in no segment. A review of the design pointed out that marking the unarchived segments lost would miss those, so that the feed would skip them
in silence. A restore therefore ends the flush first.

Sessions are as of the backup, and not as of the last archived report. That leaves a gap, which reads are told of. The other way would have given a day's sequence numbers out again.

The first rule for the sweep was to keep what the latest backup names. But a backup that is still on its way may name more. So the sweep deletes only what the latest backup has
itself moved past.

## Starting a log from a checkpoint

| Option | Why not |
|---|---|
| Import the sessions through the log, as a child does | A manifest and a closed parent have no such path |
| Have each server fetch its checkpoint from the store | It adds a state to the server, and makes `bootstrap` wait on the store |
| **Write it into each voter's folder, as etcd's restore does** | The server needs one new rule: a replica is untouched only if it is exactly at the position that the founding file gives |

The old group may only be cut off, so its objects are copied, and the new servers are numbered after the old. Pinning each new server's key would have refused the old certificates too,
but only for ids that were in use.

## Telling a cold copy from a blackout

Nothing on a disk can say that the disk is old. Something outside it has to.

| Option | Verdict |
|---|---|
| Ask an operator after every blackout | Safe, but a power cut at night would last until morning |
| Let vehicles tell, since they are ahead of their shards | Too late, as the ack that shows it has used a nonce. And a vehicle can lie |
| Start each nonce counter at random | It was in the first design. A range has 2^24 counters, so two processes that each use a tenth of one overlap about one time in five |
| **A file that holds its own birth time** | It catches every copy of files, needs no archive, and misses snapshots |
| **Compare each log with its backup** | It catches snapshots too, if the store answers |

Both of the last two are used (`fd2a5f1`). With the first of them switched off, the simulation of a copy with no archive fails at once: a key from before the restore seals an ack. Some details were not obvious:

- The data directory's mark would not do as that file. `rsync` leaves an unchanged file in place, so each process writes a new one.
- Inode numbers are reused, so the birth time comes first.
- A copy that refused to start would have broken the restore of one disk, which is safe. It only keeps its wall clock to itself, and no era begins without three.
- Terms and indexes cannot show that a log is behind, since each election raises them. The time of its last entry stands still while the leader is held up.

A snapshot of a group with no archive is still not noticed, and [the limits](../docs/limits.md#what-never-to-do) say so.

New keys alone would let a revoked vehicle in until its revocation was repeated. So the root signs twice: once to shut the group, and once to open it.

## What was not measured

No restore has been timed at the size of the full fleet. The copy makes two requests for each object, for 32 shards at once.
