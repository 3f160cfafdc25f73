# Guarding the archive from a stolen server or admin

## The problem

Archived reports are on none of the group's disks. A review found three ways in which one stolen credential could take or destroy them all:

1. `archive set` sent all later history to any store (bug 661). A stolen server could do the same with a directory of its own, and go on receiving reports after it had been removed.
2. `retain 1s` deleted all history (bug 661).
3. Every server's key to the store could delete every object, and the guide told operators to let it delete versions too (bug 662).

## The mandate

The root signs a *mandate*: the stores that each region may use, and the least age at which reports may expire. It is one of the directory's signed statements, so the highest serial wins wherever two meet.

There is one rule, in `Directory::keep_to_the_mandate`. A server drops from every directory that it takes any setting that the latest mandate does not allow. So no code that uploads or deletes has a check of its own.
The control group also refuses such a setting, so that an admin gets an answer.

A command widens the mandate, makes its change, and narrows it. The control group takes a mandate only if it follows the last and allows the present settings, so two commands that race cannot take away a store that is in use.

| Option | Why not |
|---|---|
| Sign the settings themselves | A pause, a new `--after` or a longer retention would need the root key. Those are what an operator does in a hurry, and they destroy nothing |
| Reject a directory that breaks its mandate | A thief would show an earlier mandate, with the settings that it allowed. The merged directory must be judged, and by then there is nothing to reject |
| Name the store in each server's configuration | A move would need a restart of every server, and retention would still be open |
| Put the first mandate inside the finalisation | Two runs of the command could sign two, and servers keep whichever comes first. Now the command signs it straight afterwards, and `upgrade` fails until it has |
| Guard the store, and not retention | `retain 1s` destroys as much |

A new group's mandate allows nothing, and needs no signature. A restore signs one for its stores. A new root signs the last one again, and prints it.

## Deletions

Raft is not Byzantine, so a stolen server can still write an expiry or an erasure into a shard's log, or put group time ahead while retention is on. A stolen admin can erase every vehicle. No signature on a setting stops those, and none stops a thief who simply uses the store's key.
All of them end in a deletion at the store, so that is where the guard is: **a deletion by a server must be one that can be undone.**

`archive set` has every server delete a probe's object, and then try to delete its earlier version. It takes a new store only if each found a version and was refused. `--unprotected` overrides that, and a new store needs the root key anyway.
It asks the store by trying, since a bucket's policy, an object lock and each server's own key all bear on the answer.

`restore` makes the same probe with the key that it is about to give every server, which may well be an operator's (bug 754). It refuses before it copies anything, and `--unprotected` lets a recovery go on at once.
`upgrade --finalise` finishes first, and then fails until the store is protected or that flag is given.

An erasure must still destroy. A purge whose key is refused now waits, with the group healthy, for the bucket's lifecycle rule. A purge begins by day 14, so a rule of 7 days ends it by day 23.
`erase --now` asks the shard's leader which versions it waits for, and deletes those with the operator's own key. The leader names none unless every present object is sound, since a version may be the only copy of a missing one.

| Option | Why not |
|---|---|
| Move objects to a `trash/` folder, in place of deleting them | The same key could delete that. Only the store can refuse a key |
| A process outside the servers that holds the second key and deletes what is due | It would have to believe the servers' backups, which a stolen server can sign. The lifecycle rule is such a process, and believes nobody |
| Object lock in compliance mode | `erase --now` could not destroy anything |
| Have the root sign each erasure | Erasures are routine, so the root key would never be offline |
| Refuse `upgrade --finalise` for a store that is unprotected | It would hold back every other fix, and leave the store no safer |
| Only warn in a restore, if the old group's mandate allowed that store | The restore's key need not be the old servers' |

## How it was checked

The simulated operator signs mandates as the commands do, so every storm with an archive or retention uses them. With `keep_to_the_mandate` turned off, the three thieves of `simulation/tests/mandates.rs` each lose reports.
The reproductions of bugs 662 to 664 were broken before their fixes. The simulated store has no versions, so only real processes check those.

Against SeaweedFS, the probe refused a bucket without versioning, refused one whose key could delete versions, and took that one once a policy denied it. Amazon's own S3 and a real lifecycle rule were not tried, and nor was a restore from a bucket's earlier versions.

## What a thief can still do

- Pause the archive or turn it off. History then stays where it is, and `archive set` undoes that.
- Destroy reports that have not been archived, by an erasure or a false log entry. Archived ones can be put back until the lifecycle rule takes them, so a theft must be noticed within those days.
- As a shard's leader, name false versions of that shard's objects to an `erase --now`. So that key must not be used while a theft is suspected.
- Shorten retention again to the mandate's age, if it was raised without the root key. `retain` says so.
- Give a site another region, so that its history goes to another of the operator's own stores.
- Whatever else its key may do to the bucket, such as change the lifecycle rule. A probe of that would do the harm, so none is made. Nor is the probe repeated unless one of those commands is.

## Other harms that only a warning guarded

The same review listed these. The test was whether an honest mistake could lose, leak or misreport data.

| Harm | Now |
|---|---|
| `bootstrap` from an old copy of the root's folder | The empty group has the lost one's id, and would have swept its archive. `archive set` refuses that store (bug 663). With no archive nothing is left to lose, and vehicles raise alarms |
| An unmounted disk passes for a new one | A server refuses an empty data directory under a disk that `/etc/fstab` lists and that is not mounted (bug 664). A `--new-disk` flag would have needed a person at every failed disk, and at every start on a cloud's local disks |
| An `http:` store | `archive set` refuses one off loopback, without `--plain-http` |
| Reused numbers, a forgotten `--rehearse` | Closed by [the one restore](every-restore-a-new-group.md) |
| The table's gaps; places that an erasure missed; a resumed process's nonces | Closed by bugs 374, 376 to 378, and 386 |

| Harm | Why it stays |
|---|---|
| With no archive, snapshots revive revoked vehicles and erased reports | Nothing outside the disks has seen them run. To demand a store at `init` would shut out a group that has none. Vehicles raise alarms, and `restore` insists on `--revoked` |
| An old snapshot of one disk is a third lost disk, or revives former voters | It takes two other losses at once. To check the store after every reboot would make each restart wait for it |
| Two processes run as one server | Only the one that a log marked last counts, so nothing is lost. To have the other exit would let a forgotten machine stop the real one |
| `revocations.json` locks everyone out | It takes a theft, loses nothing, and the root undoes it. To demand an admin's key too would let a stolen admin revoke the others first |
| A cut-off server obeys a revoked credential | An erasure, retention or a report needs a shard's or the control group's quorum, and a peer tells the server at once. Only a removal needs neither, and `recover` undoes that |
| Reports are plain at rest, and seeds linger in logs | It takes a stolen disk, and the seeds need the group secret too. Encrypted Parquet could not be opened as a table. The disks' and the bucket's own encryption serve |
| The router's network can be spoofed | It takes an attacker inside that network, and reports are sealed from end to end. The control port is on loopback by default |
| A vehicle may write 18 GB a day | A full disk refuses reports and loses none. A lower default would hold back honest vehicles that report quickly |
| A vehicle that has not met a restored group reports to an old one that is started again | It hears of the new key only from the new group. An old group that has a store [now stops itself](bug-753-the-old-group-came-back.md) |
| Lying disks or servers, stolen keys, clones, a third lost disk | None within Raft |
