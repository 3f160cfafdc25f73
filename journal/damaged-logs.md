# Damaged logs: an old copy that does not know it

## The problem

Recovery cut a log back at its first bad checksum, and called the result an old disk. We had shown that two old disks in five are safe, so that seemed
to settle it. But [the rule for former voters](former-voters.md) rests on three of them *remembering* the move, and the guides forbid restoring a copy from
before one for that reason. One flipped bit made such a copy, with no operator involved. At `40f9010`, on real processes:

| What was done | What happened |
|---|---|
| One bit was flipped in a former voter's log, and then came a blackout | Queries returned 100 of 200 acknowledged reports. New reports were acknowledged and lost, and the split outlasted everyone's return |
| The same in a present voter | The same, and 394 nonces each sealed two acks |
| Three logs were damaged | The shard answered short, and was `healthy` |

The storms left damaged files out, on the ground that the storage tests covered them. Those tests asked only that what survived be a true beginning of the
log. Neither asked what the replica then counted for.

## The first guard: notice the loss

A torn write was promised to nobody, and a damaged one may have been. A checksum cannot tell them apart, so something else must say how far the log had got.

| Option | Result |
|---|---|
| Call every bad tail damage | Not built. A power cut that tears three logs would stop the shard until a write-off. It also misses a log that is cut between two batches, or whose newest file is deleted |
| A record of membership changes only | Not built. It cures former voters, but three damaged logs would still answer short |
| A serial number for each replica's writes, kept outside the log | Not built. It finds which replicas lost something, but needs the same second sync, and a record that grows with the replicas. To blank them all costs seconds of catching up |
| Discard the whole log on any damage | Not built. With three damaged, a write-off would lose the intact beginnings too |
| Record each file's synced length, and sync that once a second (`7ad9035`) | Built. After a power cut, damage to the last second's entries still passed for a torn write |
| **The same, synced before each write counts** (`9857855`) | Chosen |

We built the lazy one first, sure that a second sync for every ack would be too dear. Then we timed them alternately, on 30 s of `fleet.toml`:

| Record synced | Median wait, ms | p99, ms | CPU a report, µs | Bytes written a report |
|---|---|---|---|---|
| Once a second | 21.9, 21.4, 21.2 | 42.5, 33.2, 33.9 | 15.2, 12.2, 11.8 | 1,220, 1,212, 1,212 |
| Before each ack | 22.4, 22.7, 22.7 | 35.1, 34.2, 37.3 | 12.3, 12.4, 12.4 | 1,224, 1,224, 1,224 |

Group commit makes syncs rare, so the second costs a millisecond and 1% more writing. It also needs no timer, and leaves no exception to state.
**The price is on slow disks:** where three of a shard's five take 40 ms to sync, a write takes 80.

The record has two copies, written in turn, so that a power cut leaves one. If the newer is damaged, the older is one write behind, and the log would have
to lose exactly that write as well. Even that is too much for a change of voters, so such a write is recorded in both. A log with no readable record is damaged.
The damage is noted in the record before anything is cut or set aside, since a crash in between would destroy the evidence.

Two smaller holes had the same shape. The engine takes any failed read for the end of the log, so a passing error such as `ENOMEM` cut a sound log short.
And a disk that was behind its restart proof was only denied the proof's benefit, although the proof had just shown that it had forgotten something.

## The scrubber

The log was read only at a start. Damage would gather unseen for months, and a blackout would reveal all of it at once, perhaps on three disks of a shard.
So the record also has a CRC-32 of each file, which each write extends, and a thread reads the log back every ten minutes. On a mismatch the storage is opened
afresh, and recovery decides whether any replica needed those bytes. Most of a log is entries that have been flushed, so usually none did.

Our first version found such harmless damage for ever: closing the file synced it, which put back the checksum that the scrubber had just withdrawn.

## The second guard: shut out a log that lacks a move

The first guard rests on the disks. The second assumes nothing about them, and so also limits the harm of a forbidden restore.

`settled_at` was meant to do this, but compared terms first, and revived voters soon reach a higher term than the real ones. Terms and indexes both go on
rising in a fork. The number of membership changes does not, unless the fork also moves. So a log's position is now (generation, term, index), every
message carries its sender's generation, and a replica that has applied a later one answers `Superseded`. A server that the directory does not list as a holder never leads.

A former voter that is also a present voter may have *committed* entries of the fork, which Raft cannot take back. It falls silent, and `status` names it.

| Wrong turn | Why |
|---|---|
| Wiping a forked replica automatically | A stolen server can forge the evidence, and would wipe three. Nothing is saved or deleted on it |
| Believing `Superseded` for good | The same thief could stop a log for ever. It lapses |
| Calling any mismatch below the commit index a fork | A deposed leader's late append can differ there lawfully, as in figure 8 of the Raft paper. The sender must also have a later generation |
| Not campaigning once rebuffed | A group that is short then could not tell `status` whom a write-off is waiting for, which an existing test noticed |

What remains: while revived voters are cut off from everyone who knows better, nothing can stop them. After the first guard, only a restored copy can revive them.

## The model

The model has a fault that cuts a log back to any entry. Without the first guard it finds the loss.

| Scenario | With the guard | Without |
|---|---|---|
| One voter moves, with any number of faults | Nothing lost in 1,739,966 states | Entries lost within 591,303 |
| The same under a new leader, with three faults | Nothing lost in 12,909,203 | Entries lost within 1,754,784 |

It lets damage go unnoticed wherever no change of voters is lost, which is more than the storage allows. [The simulation](simulation.md) damages the real files.
