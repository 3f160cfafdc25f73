# Changes up to 0.1.0

This was the changelog at 470dfff1. Until then, a change of format stranded every group and vehicle before it.

## Formats

The fixes since 7bb62ac changed these. Each older one is refused by name.

| Format | At 7bb62ac | Now |
|---|---|---|
| Vehicles' datagrams | 3 | 4 |
| The vehicle's outbox | 5 | 6 |
| Frames between servers | 17 | 21 |
| Replication's messages | 5 | 7 |
| Log entries | 8 | 12 |
| A shard's state in a checkpoint | 18 | 22 |
| The directory | 19 | 23 |
| Checkpoint files, backups, storage's other small files and its copy protocol | 8 | 12 |

## Added

- [`wrenfield sink kafka`](../docs/kafka.md) delivers the feed to a Kafka topic, exactly once. It needs `wrenfield-kafka`, which is built apart.
- `wrenfield table` keeps the archive readable as [a Delta Lake table](../docs/table.md), with a second table of vehicles and their names.
- The group keeps [vehicles' names](../docs/data.md#names). The feed, `export` and a session's summary give them. Run `wrenfield register` to name those that it was never told of.
- `wrenfield vehicles [--latest]` (`GET /v1/vehicles`) lists the fleet, with each vehicle's latest report. `query` takes `--since` and `--until`
  (`since_ms`, `until_ms`), and `export` takes `--until`. `status` names vehicles that go on sending while revoked or over their quota.
- [`wrenfield erase NAME`](../docs/erasure.md) (`POST /v1/sessions/{session}/erase` and `/purge`) hides a vehicle's reports at once, and destroys them within 30 days, or on `--now`.
  Pages and summaries have `erased`, `status` names what is outstanding, and the alert is `WrenfieldErasureLate`.
- [Shards split by themselves](../docs/growing.md) as servers are added or one runs hot, and replicas follow load. `wrenfield autosplit` (`PUT /v1/autosplit`) tunes that
  or turns it off. A drill's `result.json` has `busiest_cpu_over_mean`.
- A site may name a [region](../docs/regions.md), in the plan or with `add --region`. Its shards' copies and archive (`archive set --region`) stay there.
  `enroll` then needs `--home`.
- `add` gives a new site a shard of its own, and `enroll` warns when a vehicle goes to another site's.
- `remove --site` and `drain --site` retire a whole site. Its vehicles go on.
- `revoke --unregistered` also blocks the name in sites that are added later, and so waits for the control group (`PUT /v1/blocked-names/{name}`).
- `wrenfield split SHARD` (`POST /v1/shards/{shard}/split`) has two new shards take over a shard's vehicles, with no change to them. A shard's number can now be
  as large as 2^46, and the directory's `layout.shards` is a map.
- `wrenfield restore` founds a new group for the same vehicles from the archive and the root key. `restore --in-place` opens a group that has gone back to copies of its disks,
  which now serves nobody until then. Feed cursors name their history, and one from before a restore is refused with 409. See [disaster recovery](../docs/disaster-recovery.md).
- With an archive, each shard keeps a backup of its vehicles and its list of objects there, under `group-ID/backups/`.

## Changed

- The fixes below [cost 23% more CPU a report](earlier-figures.md#what-the-fixes-for-correctness-cost) in `fleet.toml`, and 3 bytes a report on the link. The p99 is unchanged.
  [Under faults and overload](what-the-fixes-cost-under-faults.md), in one run each, they cost 5 to 11% more CPU, and worst seconds were up to 17% longer.
- A server that missed a `restore --in-place` stops with an error, and must be started on an empty data directory, unless its disk is a copy that was made file by file. It used to stop shards.
  `restore` waits up to 10 s for servers that do not answer, and names them. Frames name their sender's history, which takes 1 byte, or up to 11 after a restore.
  Restores are ordered by date, so one from an old copy of `authority/` outranks those before it. A restored group ignores unlisted servers of other histories.
- `unsafe-recover` and `remove` no longer take a new server for the removed one whose address it has.
- `status` is not `healthy` while a shard makes objects again that a lost history had purged. The reason is `remaking_objects`, and a shard's `archive` has `to_remake`.
- An unfinished copy of a piece of history is deleted within seconds once its segment is archived. It used to keep its room for an hour or more.
- `erase` takes a vehicle of a site that a restore in place has lost. It then waits for a purge of the first shard of each region.
- `restore --in-place` repeats the erasures of a lost site's vehicles too, which costs a purge of the first shard of each region.
- `credential issue`, `enroll` and `root roll` stop if the servers' certificates are from no root that the folder knows. They used to take the group to be out of reach.
- `unsafe-recover` refuses if empty, damaged or copied disks would keep another log stopped. It gives up a child that has only empty disks left, even if those have its parent.
- `enroll` refuses a shard that is given up before it uses up the name. It exits 1 if the name is blocked.
- After a restore from the archive, `erase` says that the former group's folder may have the vehicle's reports.
- With the group out of reach, `root roll --next` can repeat several rolls on an old folder. It asks first.
- `credential issue` and `enroll` refuse a name that the group has in use, even if the group refuses the folder's admin.
- `restore --in-place` opens a cold copy from before several rolls of the root.
- `unsafe-recover` gives up a shard that has only empty disks left, and refuses if the control group has. It used to wait for ever.
- `enroll` with the root key avoids shards that are given up, if it can reach the group.
- After `unsafe-recover`, a shard whose leader was being drained is repaired without a restart of that server.
- A repeated `root roll` refuses a `--next` that is not the successor that it first named.
- With one or two copied disks after a blackout, `status` no longer advises a restore, and `root roll` fails until it has told the group.
- After a restore or an unsafe recovery, `erase` always asks first, so a script needs `--yes` even to repeat it. It also takes a vehicle that only a lost history knew.
- A rehearsal that takes the real group's place repeats that group's erasure of a vehicle even if it has erased that vehicle itself.
- `unsafe-recover` no longer waits for ever for a log whose survivors can elect nobody. It gives up a shard whose survivors all missed a move, and otherwise refuses and says what to do. A server's list of its replicas has `candidacy`.
- A purge after a restore in place no longer deletes objects that a later cold copy lists. The store keeps them, without the erased reports, until they expire.
- `root roll` asks first if the group is a rehearsal in place, and does not tell it. `restore --in-place --rehearse` refuses a folder whose roll no group has followed.
- `credential issue`, `enroll` and `root roll` check the folder's root against the group's even if the group refuses the folder's admin.
- `enroll`, `register`, `credential list` and a stalled `status` no longer believe a removed server that still runs. That costs one more call at each server.
- `unsafe-recover` no longer waits for ever for a log whose survivors can elect nobody. It gives up a shard whose survivors all missed a move, begins such a control group's log again, and otherwise refuses and says what to do. A server's list of its replicas has `candidacy`, and the signed unsafe recoveries have `control`.
- A rehearsal in place that takes the real group's place now repeats that group's revocations and erasures. A signed restoration has one more field.
- `restore --in-place --from` a store that the copies do not name leaves a note there, so that no later restore takes its backups for the latest. That takes 6 s more, and leave to write to that store.
- A late copy of a command can no longer undo a later one. Each revocation, new key, erasure and change of the directory costs one more round trip between servers.
- After a failed read of its file, a `DiskOutbox`, and so `send`, changes nothing and fails until it is opened again. The C example for Linux locks its outbox, keeps zero bytes, and exits 1 if damage has lost a report.
- A query by time no longer runs on to the last report after the clocks have been fast. It costs one more call between servers.
- A restore no longer brings back a vehicle's ended key, after an earlier restore or many replacements.
- `restore` refuses a store that lacks the old group's marker, as one that is not mounted does. It can be run again wherever it was killed. With `--in-place --revoked`, it still uses the stores that it can read.
- `root roll` fails, and says to run it again, while a group waits for its store after a blackout.
- A data directory that has lost the file that names its owner is refused with that file's name, and how to make it again.
- A vehicle's credentials have a `pass`, with which it answers a cookie, so that a flood from its own address no longer keeps it out. No datagram grows. `wrenfield_credentials` is 8 bytes longer, and a cookie proves an address with 8 bytes instead of 16.
  Credentials without a pass work as before, but earlier builds of the Rust library refuse a file that has one. `lineage.json`, the directory and an enroller's `delegation.json` have the key to passes.
- `restore --in-place --rehearse` no longer gives spare machines a handshake key that real vehicles trust. So it serves only vehicles that are enrolled from its folder afterwards, until it is run again without `--rehearse`.
- Each upload leaves a signed [voucher](../docs/archive.md#objects-that-no-shard-lists) in `group-ID/vouchers/`, which costs one more request, and each sweep one more listing. A missing object is made again, or a lost part salvaged, only from
  a version that has one, and what that lacks is called lost unless it was erased. Claims in `owners/` and the note `left` are signed too, and earlier ones do not count.
- A site that a restore had undone finishes its erasures in the archive even if it is added again. After a restore from the archive, a purge also waits for the folders of earlier groups.
- `erase --now` waits up to 45 s for a server that a shard has left to delete its pieces, and then names it. A server's status has `on_disk`.
- After a restore or an unsafe recovery, a store that is newly set is searched for the reports of every earlier erasure, which `status` shows as outstanding meanwhile.
- An erasure [keeps its meaning](../docs/erasure.md#after-a-restore) when a restore or an unsafe recovery repeats it. `POST /v1/sessions/{session}/erase` takes `all`.
  A restore may purge a shard that has split once more than before.
- Each series has its own key to tag backups with, so `rekey --fresh` and `recover` end a stolen server's. `restore` refuses a backup from before them, unless it is given `--trust-earlier-backups`, and so does `unsafe-recover` for a shard that it gives up. Copy `authority/` again after either.
  A tag is now a signature of about 180 bytes, and `GET /v1/directory` has `store_certificate`.
- Followers read each entry, and each fetched checkpoint, before they save it, and drop Raft messages that no honest peer could send. That costs a second pass over every entry.
- A follower refuses an entry whose reports would leave a gap or a repeat, and counts it as `invalid_entry`, which has an alert. That costs it a table of 25 bytes a slot for the shard's sessions, and one more pass over every entry.
- `feed --cursors` and the sink stop if reports have expired unread in a site that was added since their last run. `feed` and `export` say when they begin after expired reports.
- Pages count against a key's share of memory while they wait to be encoded, and a request's head may be 16 KiB, not 64.
- Revoking an enroller's name ends every key that it has had, whichever of them the folder knows. `credential list` calls the lesser of two such keys `displaced`.
- The store keeps each shard's last backup from every history that `restore --in-place` has ended, and a later restore repeats its erasures too.
- Each upload to the archive has a name of its own, with eight more digits after the fingerprint. A new leader therefore uploads again what the last one had not committed.
  This changes the formats of log entries, checkpoints and frames.
- `PUT /v1/archive` takes `if_epoch`. `POST /v1/archive/probe` has the steps `compare` and `mark`, and its `read` no longer does either.
- With retention, a server wipes its write-ahead log within ten minutes of an expiry, which copies the live entries.
- The vehicle's outbox has format 6, and refuses earlier ones, so empty it before you upgrade. `wrenfield_damage` has a fourth field, `renumberings`.
- A tracker whose flash is full goes on delivering after power cuts, a stuck bit or misreads, and `send` fails if its outbox has lost a report.
- A certificate names its group, and earlier ones are refused. A server's and a provisioner's count in that group alone. Others go on working after a restore, once the new
  `admin/group.id` is copied into their folders. A server that has not been added is told nothing, and so learns the directory only after `add`.
- A key may have 64 MiB of unread answers at a server, and all readers 128 MiB. Beyond that a call gets 503, and a stream is broken off. A caller that reads nothing for a minute is cut off,
  and a request's body must come within 30 s.
- `root retire` names every vehicle that is not on record, takes enrollers' lists as `--vehicles`, and with `--stolen` revokes the rest. It reads the whole list of vehicles, and so takes longer.
- `root retire` also names a vehicle whose revocation a thief has undone. Summaries and the list of vehicles have `key_replacements`, which adds a byte to each between servers and uses four spare bits of a session snapshot's row. `enroll --replace` writes it as a fourth field in `vehicles.csv`.
- In protocol 4 each packet has its own ack key, and a vehicle ignores an ack that comes over 10 s after its packet. So a leaked ack key no longer outlives a rekey. A link with a longer round trip
  gets no report acknowledged.
- `POST /v1/bootstrap` needs the root's signature. `remove --now` takes a name or a site only from the operator's files, for servers that were founded or added there, and a number is always an id.
- Backups are tagged, and `restore` refuses one that has been altered. It needs `authority/lineage.json`.
- The servers give [a name](../docs/data.md#names) one session in the whole group, and a look-up compares the name. Registering a new vehicle therefore needs a shard under every prefix, and three rounds of calls.
  A name that has two sessions all the same is refused by every command, `revoke` and `erase` included, until `revoke SESSION` and `register --over-revoked` settle it. `enroll --csv` asks the group first.
  Frames are now of version 18, and log entries of version 9.
- A query by date stays exact through 65,536 steps of the clocks, up from 256, and is refused beyond them.
- `vehicles --latest` lists the rest while the archive's store hangs, and `status` forgets a store's failure after `archive off`.
- A paused keeper of the table deletes no live file, and lets go of no object, of its twin's. The files of `vehicles` have their version in their names.
- The Kafka sink gives its cursors as many replicas as the reports have, and refuses a topic of cursors that has too few. It no longer forgets them if a broker gives no offset.
- `WrenfieldRekeyPending` no longer fires for a site that was added after a rekey. New alerts cover a closed shard with no leader, a quiet server that falls silent, and any claim that stays unproven or failing.
- A name that is registered after a split reaches the earlier reports too, and `up` registers its vehicles.
- `enroll --replace --public-key` ends a revocation even if the key is the same. `PUT /v1/sessions/{session}/key` refuses that key unless it is given `renew`.
- An `enroll` that fails to write its files leaves no name taken.
- `--since` and `--until` honour a time's zone, and refuse a time that has none, or a number that cannot be a date in milliseconds.
- `feed` and `export` tell of reports that a split shard has lost, however they begin. `feed --cursors` tells of an expiry in a shard that was empty at its last run, and of none that it did not miss.
- Commands that use the root key no longer take its folder for the whole truth. `recover` waits for provisioners' servers, keeps removals, blocked names and `autosplit`, and asks
  before it replaces a child (`--plan`, `--abandon`, `--unblock-names`). `root roll` keeps the group's records of credentials, unless it is given `--stolen`. `rekey --fresh` and
  `restore --in-place` refuse a third removal (`--reinstate`). `add` stops if a number means one server or site here and another in the group (`--reconcile`).
  So a cure for a theft may take one more run, with a flag.
- `unsafe-recover` gives up a shard that has lost all five replicas, so that the others can go on.
- `restore --in-place` with no backups skips 64 prefixes (`--skip-prefixes`), so that no new site gets the vehicles of one that the authority's folder has missed.
- After `restore --in-place`, a site that was added since the copy gets its own prefix back, with its revocations (`PUT /v1/sites/{site}/shard?prefix=`). Frames are version 18.
  It also repeats the removals and blocked names that the archive knows of (`PUT /v1/blocked-names/{name}?session=true`).
  `GET /v1/directory` and `POST /v1/recover` have `blocked_names`. The authority's folder has a copy of `founding.json`, and its plan may mark an id `unknown`.
- History that a disk fails to read is no longer called lost: `status` gives the reason `read_errors`. An unsafe recovery gives none up until those errors pass, or you run `unsafe-recover --history`.
- A log file or checkpoint that cannot be read is [given up](../docs/troubleshooting.md#a-disk-returns-errors) only after 30 s, and once three other voters have its logs and the control group's. After a blackout, its shards wait that long.
- A server counts as lost until it has caught up if either of `log/synced.0` and `log/synced.1` is gone. It recovers its log on one thread, and counts inodes as room.
- Release builds unwind on a panic. `wrenfield` still aborts on any but those of the log's engine, which take the server out of service.
- **The vehicle protocol is version 4,** and version 3 is refused. An ack's nonce has 48 random bits, so that disks which are put back do not bring nonces back. Every ack is 3 bytes longer,
  a retry is padded to 54 bytes and any other packet to 42, and extras may take 217. Credentials files say `"version": 4`, and are otherwise the same. A drill's records are version 3.
- A yes from `safe-to` reserves its servers until they restart (for a wipe, on empty disks), or for `--hold` (`PUT /v1/reservations`), so many may ask at once. It needs the control group, and an admin's credentials or
  that server's own. `--dry-run` only asks, and `--cancel` gives a yes up. A server's status has `uptime_ms` and `began_empty`.
  `remove` counts a server that is reserved for a wipe as lost.
- A machine that has been replaced counts as empty when it wakes or reboots, until it has caught up. A shard with three such or empty disks now stops, where it could lose reports.
  Replication messages are version 7, and a few bytes longer.
- A data directory that is known to be a copy counts as empty until it has caught up. A shard with three such or empty disks now stops, where it used to go on and could lose reports.
- The grace after `rekey` runs on group time, so a leader's slow clock does not stretch it.
- A server is unhealthy while it has no nonces left, and after a split it judges itself by the shards that take reports.
- `/v1/feed`, `feed` and `export` need the control group or every root to vouch for the list of roots, so a server that missed a new site cannot leave it out.
- A group of over about 200 servers makes new directories less often, so a command that closely follows another change may take a second longer.
- Replicas move for load only if one of the two servers is far from its site's mean.
- A shard's age no longer slows its servers' loops. Reports that are more than 8,192 flushes old expire a segment at a time.
- Each reader and admin may keep 512 connections to a server, up from 256. A server caches up to 256 MiB of the archive, up from 64.
- A flood of reads no longer holds up an admin who looks up or revokes a vehicle, and callers of `/v1/status` share a few rounds of calls to the shards.
- Backlogs give way to fresh reports when a server's machine runs out of cores, and so may take longer to clear.
- A shard that has split ends its feed with a page whose `next` is null, and whose `children` are two cursors to go on from. `/v1/feed` gives the
  cursors of the roots, and `feed --shards` reads the shards that it names and all that have split from them.
- A server with more datagrams than one core can take uses up to three more threads to read, decrypt, seal and send them.
- `drill`, `load`, `check`, `age` and `inspect --record` are commands of a second binary, `wrenfield-lab`, with the same arguments. It tests the
  `wrenfield` beside it, or the one that `--wrenfield` or `WRENFIELD` names. The deployed binary no longer holds an attack generator, an S3 server
  or a library to preload.
- `write-off` is now `unsafe-recover`. The old name still works.
- In the API, `/v1/cut` is now `/v1/flush`, `/v1/write-off` is `/v1/unsafe-recovery`, and `/v1/write-off/history` is `/v1/lost-history`.
  A replica's `trusted` is now `recovered`.
- The API client links neither Raft nor Parquet, and the offline authority links no server code.
- In the audit, `--haulers` is now `--bulk-senders`, `--cut-bytes` is `--flush-bytes`, and the scenario `cuts` is `flushes`.

- Queries get only the processor time that reports can spare. `wrenfield_queries_refused_total` counts those that are refused, and `status` names
  a server that has been refusing some for 10 s.
- A new replica copies the archive's indexes from its peers, and passes its queries to them meanwhile, so any ten reports still cost ten requests at most.

## Removed

- The `three-copies` scheme of redundancy. It survived the same failures as `coded`, in nearly twice the room. This changes the formats of
  directories and checkpoints, so a group made by an earlier build must be made again.

## Fixed

- `add --resume` waits up to 15 s for enough servers to check in, before it says that a site's shard has no place.
- Snapshots from just before a pause of the archive are noticed too. After any blackout, each shard makes one more request to its store.
- Backlogs that a server has been refusing for 20 s get a larger share, so a long overload clears sooner. Other vehicles then wait longer: in the simulation, their p99 about doubled.
- `status` no longer blames right wall clocks for a second after group time has leapt.
- Disks with just under 6 reserves free no longer keep whole copies for ever, each waiting for a piece that another has no room to rebuild.
- `revoke --unregistered` and `restore --in-place --revoked` revoke a session that is given by its id and that the group does not know.
- A name that is blocked while its site is lost stays blocked when the site is added again. So does one of that site whose block had been ended before the restore, and `add` names it.
- `register` and `root retire` pass over the vehicles of a site that a restore has lost, and name them.
- `erase` refuses a vehicle whose whole region a restore has lost, until that region is added again. It used to say that the bytes were gone, and leave them in that region's store.
- After a rehearsal, or a `restore --in-place` that was given up, `enroll` gives the real group's handshake key and the vehicle's own site's shard. From that folder it needs the group, until the next `rekey --fresh`.
- `rekey --fresh`, `root retire` and `recover` ask first in a group that a restore has shut. A script needs `--yes` there.
- `restore --in-place` gives its advice to readers before it opens the group, and says when an interruption may no longer leave the group shut.
- Both forms of `restore` turn retention off until you run `retain`, and print that command. An age that had since been raised used to come back, and delete reports.
- After a `root roll` that the group never had, `restore` needs `--trust-earlier-backups`. It no longer drops the earlier root's records of credentials that the folder lacks: it names them, and needs `--keep-records` or `--stolen`.
- Snapshots that were taken while the archive was paused are noticed if the group then moved to another store or turned its archive off. After a blackout, each shard makes one more request to the store.
- `archive set` goes on reading a store when a shard's leader restarts. Only that shard is read again.
- After `restore` from the archive, a shard that had no backup refuses a read of the time before the restore with 410. It used to answer with nothing.
- Snapshots are noticed even if the archive has been paused ever since they were taken. For that, a leader that begins in a pause writes one small object under `group-ID/ranks/`.
- A yes from `safe-to wipe` outlasts a passing error of that server's disk, also if the server has never been restarted.
- A change of a setting is not done while an earlier, contrary one could still be committed. The control group's leader keeps one more copy of the directory in memory.
- `remove` refuses a log's third voter by itself, so that a server which has missed the first two removals cannot accept it.
- `status` asks another server about the logs if the first is cut off and finds them stalled.
- A restore from the archive keeps the prefix of a site that only the authority's folder knows of. Its shard begins empty, and `restore` says so.
- A server that joins a later era no longer dates reports up to 2.5 s ahead for a moment, nor stops following the wall clocks if its time fell.
- `archive set` reads every object before it moves to a store or ends a pause, and asks if any has the wrong bytes. That takes as long as the archive is large, at up to 64 MiB/s a server.
- In a folder store, a backup that is being replaced is no longer missed. The table's keeper could take an older one for the latest, and `restore` could take its shard for empty.
- No replica moves onto a server that `safe-to` has reserved, and `safe-to` allows for moves that are under way. A move that has nowhere else to go waits until the reservation ends.
- A server whose data disk is unmounted under it leaves service until the disk is back, and no longer writes beneath the mount point. To take up an empty disk, it must now be restarted.
- Erasing a vehicle that has reported to a rehearsal in place no longer takes a real vehicle's reports at a later restore. That erasure is not repeated in any other history. This holds after a split too (bug 329).
- A backup that the table's keeper cannot read no longer keeps its prefix on a lost history. That shard's reports may be left out, with a warning, until it can be read.
- After a restore from the archive, the span that may be lost runs on until the new servers begin, so a slow clock under `restore` no longer has reads by date answered short. A reader that starts from the printed date now needs `--skip-lost` once. Clocks that later fall behind the date of the restore do not shorten the span (bug 330).
- A server whose clock slows down during a pause no longer gives a wrong date to those that start next. After a pause it tells nobody the time for up to 0.2 s.
- `erase` waits until its shard's leader has led for 2 s, not 1, so that a deposed leader with a slow clock gives out no erased report.
- A change of `redundancy`, `autosplit` or the list of servers reaches the backups within seconds. Each such change costs every shard one backup.
- `restore --in-place` stops if its clock is more than a minute from most servers', since its date orders it among the group's histories. `--trust-clock` overrides that.
- `restore --in-place` stops if one of the group's keys is dated more than a minute ahead, unless given `--trust-clock`. It also refuses snapshots that have followed a running server of the lost history, even once that has been stopped or emptied.
- `restore --in-place` refuses a server of the lost history that the snapshots have followed already, or that has run on without three copies of files. Snapshots need `--trust-later-disks` if a few were booted well before the rest.
- A disk that ran on after a cold copy no longer joins the restored group, even if it was copied file by file, has lost its directory, or is up during `restore --in-place`. That command refuses such a server by name, and needs `--trust-later-disks` if most servers were down well before the copy. It also refuses after 30 s, where it waited without end, if a server that the copies need is down. `GET /v1/replicas` has `disk`.
- A lost history's server that is still running no longer misleads `root roll` and the other commands that use the root key, or a server that starts empty, and its later root no longer stops the restored group. `recover` names it and refuses (bugs 281 to 283).
- A rehearsal in place refuses `credential revoke`, `credential publish`, a new key for a name that has had one, and `unsafe-recover`, since a thief could pass those on to the real group. Try them in a rehearsal from the archive.
- `restore --in-place` no longer takes three sound snapshots for the lost history's when two emptied disks and an older one are up beside them.
- A rehearsal's restoration no longer stops the running group. `restore --in-place --rehearse` must now reach every spare server itself, and a restoration in the directory has `is_rehearsal` (bug 284).
- A server that starts empty no longer gets stuck in the history of a rehearsal whose disk is running beside it (bug 328).
- After `restore --in-place`, a server that comes back on a lost history's disk no longer brings that history's unsafe recoveries or removals into the group.
- A site that is added again repeats an erasure soon after the first root's backup reaches a new store. Its root makes up to 13 more sweeps for each new store or leader.
- `register` fails, once, if it has registered a vehicle whose name is blocked. Plain `status` lists lost history.
- A site that is added again after a restore repeats the erasures of its vehicles that were asked for meanwhile. Its root reads one more backup at each sweep. With no archive set, `erase` refuses such a vehicle.
- `unsafe-recover` waits up to 15 s to see whether a shard with three lost or empty voters still has its leader.
- With the archive paused after a restore, or in a rehearsal, `status` does not advise putting back or giving up objects that may have been purged, and `unsafe-recover --history` refuses.
- `enroll --csv` enrols nobody if a row is blocked, and an enroller's `enroll` asks every server whether a name is blocked.
- `rekey --fresh`, `root retire` and `recover --archive` ask first if the group needs `restore --in-place`. The first two take up to 12 s longer if a server hangs, and 21 s if a disk is a copy.
- `rekey --fresh`, `root retire` and `recover` also ask if most of the servers that answer are waiting on copies, however few have started.
- The advice to a reader or a sink after a restore no longer skips the reports that it had yet to read.
- A `feed` that is killed never leaves half a line in a pipe, so its `--exec` command gets only whole ones.
- `table --once` no longer misses a backup that is being replaced. Each round costs one more listing.
- `archive` and its subcommands no longer go by a server that is empty and cut off. They take 2 s longer if a server is silent.
- In a rehearsal, `erase` of a lost site's vehicle fails at once, where it waited for ever.
- `last=N` gives no more than N reports, where it could if those had expired and the vehicle reported meanwhile.
- `restore` insists on `--plan` if the backups have servers added or removed that the authority's folder lacks.
- A stolen server can no longer crash others with a forged permit or page of sessions, or have them keep state for logs and servers that do not exist.
- Reports are no longer dated up to 2.5 s ahead just after group time has caught up in one step.
- In a group that was restored from the archive, `unsafe-recover` counts an empty disk as lost, and no longer takes a shard back to the restore.
- A checkpoint file names its group and log, so one that has landed in the wrong place counts as damaged.
- `restore --in-place --from` advises deleting the later store only once it has seen that the group has everything in another. The leaders read every object to see that, so the command ends only after one read of the whole archive, though the group opens before it.
- `restore --in-place --rehearse` refuses servers that show no sign of being on copies, after waiting 30 s for one. It used to restore the running group if it reached it. A rehearsal on snapshots may need each `origin` replaced by a copy.
- `restore` from the archive stops if its clock is more than 5 s from a store's, or before the last backup. `--trust-clock` overrides that.
- `table` passes over the folder of a restore that was refused or has not ended. If a store has several groups' folders, each costs one more request a round, or two if it has no marker.
- In a group that was restored in place, `status` names the folder when a new leader's sweeps of the store keep failing.
- `archive set` warns when it cannot leave its note because the old store is not mounted.
- An erasure in a rehearsal in place means only the reports that the rehearsal has, so a later restore no longer erases what the real group saved beside it. Repeat it after a promotion.
- A purge aborts every unfinished upload of an object that no shard lists. It waits for an operator if an object that only a cold copy lists reads as damaged, and no longer deletes it.
- A late copy of `unsafe-recover --history`, or of a revocation that a restore repeats, no longer acts. Each call costs one more round trip.
- A read of an object that a shard is making again fails with 503, and no longer says to put it back from a backup.
- A query no longer passes over a segment because of what it found in one of another term.
- The table's keeper leaves out an object that is missing or damaged, and warns, instead of leaving that prefix on a lost history and without its erasures.
  It makes one commit for each prefix, so no version has two histories. It also finds groups that come to its store while it runs.
- A first run of `feed --follow` or of the sink applies `--since` to a site that its first server has missed. It waits while both the control group and some root are down.
- `query --last N` prints no more than N, and a `send` that fails always says how many lines it took.
- `unsafe-recover` and `status --json` list the reports that a split shard has lost and its children count. A log's status has two new fields, `reports_end` and `inherited_until`, in the API and between servers.
- A keeper of the table finishes deleting the versions that a killed keeper began to delete, so none outlasts a purge.
- `restore` gives a child that was given up with no backup its parent's vehicles, revoked. Their earlier reports can be queried and erased, and their numbers are not given out again.
- A `recover` that must be followed by `unsafe-recover` pauses the archive instead of forgetting it, so revocations, erasures and archived reports are no longer lost.
  `recover --archive` names a store that the group has forgotten. The body of `POST /v1/recover` has a new field, `archive`.
- `recover` refuses a group that is behind its backups, and only pauses the archive while a shard may be waiting to read one. With an archive it takes 7 to 21 s longer.
  `recover --archive` forgets the stores that it is not given, and `recover --forget-archive` forgets them all.
- A store that `recover` keeps stays paused until `archive set` names it, so each region needs its own. The archive's settings have a new field, `unconfirmed`, in the API and in the directory.
- `recover` refuses a group that is on copies of its files. Neither it nor `root roll`, `quota` or `autosplit` is misled by one server that is empty and cut off.
  They ask more servers, which takes a few seconds longer if one is silent.
- `restore` can be run again if it was killed just as it wrote `founding.json`.
- `restore --in-place` refuses, and no longer hangs, when only the backups know that servers' keys were replaced. It adds the backups' records of credentials to the folder.
- Commands that use the root key stop if the group is under another root, and keep away from a server that has been removed elsewhere. `enroll` gives vehicles the group's present handshake key, even from an old copy of the folder.
  The cost is that each first asks every server, and waits 2 s for one that is paused.
- `root roll` on a backup names no other successor than the group has, and can follow several rolls. Its `--next` may be a bare file name.
- `recover` takes a name only for a server that was added from its folder, and the code for `--vouch` covers names. It asks before the folder's removals would stop a log, and then fails with the ways on instead of waiting for ever.
  Every server of a `--plan` that the group lists must answer. `--abandon` refuses a child that could still open.
- `unsafe-recover` signs no earlier loss that the root had not signed. `restore --in-place` accepts a server's key that is later than the folder's record.
- In a group that was restored from the archive, an unsafe recovery no longer lets a purge delete the lost history's objects whole or pass them over, and no longer stops the archive.
- A leader that has missed two rolls of the root no longer takes its shard back to an old series. Log entries (10) and checkpoints (20) gain one signed key for each roll.
- A request for a stream over HTTP/1.0 gets 505, since one that was broken off looked whole. Such a client must read pages.
- `enroll --csv` refuses a file that has no header, even if it has one line or none.
- After an unsafe recovery, a purge no longer deletes a lost history's object that has the number of an uncommitted flush.
- A shard that has been given up no longer salvages reports that its backup did not count. They stay in the store, readers are told of the gap, and `erase` reaches them, even if the shard has forgotten the vehicle.
- A restore from the archive keeps a lost site's prefix reserved, where it gave it an empty shard in another site.
- Two enrollers that were given one name, from two copies of the authority's folder, both keep their vehicles.
- A shard that has been given up stays so through `recover`, and keeps its children. It no longer stops `register`, `vehicles` or `root retire` for the other shards.
- `recover` takes no directory's word for a server's site or addresses. For a server that was added elsewhere, it now needs that folder's `--plan`, or `--vouch`.
- A server refuses a fresh rekey that would remove a third of any log's five servers.
- A group that has come to rest no longer splits a shard for noise. The cost is that a shard that heats up in such a group splits at 1.97 times a server's share, and not 1.75.
  Nor does it move a replica for noise, so a server there may keep 1.41 times its site's mean load, and not 1.25.
- A shard that is so overloaded that all its vehicles fall behind now splits by itself. A vehicle whose backlog is growing says so, in an extra of type 2 that takes 2 bytes of each such packet.
  A vehicle that is not built on our library should do the same. Each packet that is forwarded between servers is a byte longer.
- A vehicle whose outbox keeps refusing reports now says that it is falling behind too, so its reports count towards a split.
- An overloaded shard splits even if the overload starves one half of it. Such a split may be uneven. Each sample of load is a byte longer, which changes the format of frames.
- While the archive is held up, `status` no longer says that an outstanding read of it takes seconds. The claim is unproven with the reason `archive_held_up`.
- `inspect --json --flushes` lists the flushes that a disk lacks and the reports in its parts, so that the audit can count a disk that lacks only other reports.
- Reads that hang in the archive no longer get a shard's other reads refused. A read that waits 100 ms for a disk or the archive costs one more small message.
- A full disk now deletes its needless copies even with no retention and no archive, and full disks can go from `five-copies` back to `coded`. A shard may make an empty flush to tell it so.
- A backlog now clears on a host whose cores other work is using. Backlogs give way for want of a core only while the server's loop never rests.
- A split sends its sessions once, at the pace of the links, and goes on after an election. It starts with small pages, so between far sites it takes some more round trips.
- `split` is refused, with the reason, if too few servers are up to take the new shards. It used to repeat for ever, and spend shard ids.
- A deeply overloaded shard splits by itself, even while the control group changes its leader.
- A link that was down is used again for Raft's replies, and the lead of a shard is no longer handed to a server that cannot reach a majority.
- A hung archive folder no longer keeps a server out of service after a failed write.
- Many registrations at once no longer make one huge log entry, and a deposed leader's loop no longer spins after a list of vehicles.
- A late or repeated upload can no longer replace an archived object.
- An upload that arrives late can no longer bring erased reports back, on S3 or in a folder. Each costs a listing more, and one of under 8 MiB two more requests besides. The store has a new folder, `group-ID/fences/`.
- What an unsafe recovery gives up is salvaged if the store has it, even with no backup or among reports that were lost.
- `revoke --unregistered` no longer revokes another vehicle whose name has the same hash. On a machine that does not list an unregistered vehicle, `query`, `vehicle` and `revoke`
  now need its session id, as `erase` does. `GET /v1/vehicles/{name}` has `registered`.
- A restore from the archive reads every copy back, and has a garbled one made again under another name. So it downloads the whole archive, and takes that much longer.
- A restored group's purge waits until the former group's folder no longer has the erased reports, and names it.
- A shard that has lost all five replicas begins again from its backup, so `status` becomes `healthy`, and its archived reports can be read, erased and expired. It still takes no vehicle.
  A look-up of an unknown name is refused in such a group.
- A shard that has been given up no longer pages for good, which hid later outages. It raises the ticket `WrenfieldShardGivenUp`.
- `unsafe-recover --history` gives up an archived object only if two sites have just failed to read it.
- `archive set` works however large the archive is, checks the present URL after a pause, and never undoes another region's move.
- A store that was fast enough to take history is given time to give it back.
- A purge is not called done while a rehearsed restore's copy of the archive has the reports. `erase --now` says what holds it up. A sweep aborts the multipart uploads of
  servers that have died, so the store's keys need that permission.
- Expired reports leave the write-ahead logs and `*.damaged` files.
- A purge deletes unfinished and late uploads, is confirmed by all of the shard's servers, and ends after all archived history has been given up. It names a damaged object and goes on
  past it, and writes four archived segments at a time.
- Keys that have ended hold no connections, an enroller's `HEAD` no longer lists vehicles, and a removed server cannot read `/v1/status`.
- The cure for a stolen server includes its key to the archive's store. One replayed hello no longer keeps out the vehicles that share its address.
- A forged directory with impossible voters, or a server with the id 0, is refused. It could crash servers at every start.
- After `restore --in-place`, the lost history's backups are no longer taken for the present one's by a later restore, a purge or the table. The time that it prints for readers is from before the group opened.
- After a blackout, a shard waits until its archive has answered, however long that takes. It used to go on unchecked after 5 s.
  A leader that cannot reach the store, then or after an unsafe recovery, hands over to a voter that can. That adds two messages between servers.
- `restore --from URL --rehearse` founds the new group under a root of its own, so that real vehicles do not trust the spare machines. Such a rehearsal serves only vehicles that are enrolled in it.
- A store belongs to one history. `restore --in-place` takes 6 s longer for each, to make sure that no running group uses it, and `--rehearse` only reads it. Servers make a few `HEAD` requests a second for that.
- A purge no longer deletes other vehicles' reports in objects that no shard lists, and erasure and retention now reach all of a lost history's objects. Objects that a lost purge replaced are made again by themselves.
- After an unsafe recovery, a shard repeats the revocations, replaced keys and erasures in its backup, and serves nobody until it has read that.
  It also lists the segments that the backup shows to be archived, if it had all their flushes, where it used to give them up. Log entries have a new change to the manifest for that.
- A group that is restored from the archive refuses reads of the span between each shard's last backup and the restore. A vehicle whose last report was lost is renumbered, and so sends what it still holds.
- A restore refuses the backups in a store that the group has left. If the group moved to another, `--revoked` does not override that.
- After an unsafe recovery, the feed refuses a cursor from beyond the cut with 410. The `resume` of that refusal is now a cursor's text.
  These change the formats of directories, log entries, checkpoints and frames, and the names of objects that are written after a restore or an unsafe recovery.
- Read errors that pass, or one failed `stat`, no longer cost a server its log. Damage to the last write and to its record no longer passes for a torn write.
- With servers down, a query of a new or parked vehicle, or of a span of time, no longer fails for ever in a long history.
- The scrubber reads the device and not the page cache. Damaged pieces give their sound pages to queries and repairs, and a piece that another build's replaces is kept until it is known to be needless.
- A wipe keeps `*.damaged` files of the log while a replica on that server is blank, and a failed sync during one no longer ends the process.
- Entries that a start drops, because they follow a gap or damage, are first copied to `log/entries*.damaged`, which no purge of the log touches. That start needs room for the copy.
- Repairs use what is left of pieces that have been cut short, or whose header or index is damaged. The copy protocol has a new request for that.
- A group that has run out of disk resumes sooner after `add`, and no longer moves a shard back to a nearly full server, which could stall it.
- A group whose network or machines are overloaded everywhere no longer drops and redials its connections until it acknowledges nothing. Timeouts between
  servers now grow with the lag that most of them see, and none is called slow meanwhile.
- A server whose link is slow no longer says `slow cpu` for good because its loop was late once.
- One server that finds an archived object missing no longer fails a query that its leader could answer.
- `bootstrap` no longer needs every server to answer within the same 2 s, which hundreds seldom do.
- A hot shard splits even if its halves are very unequal, so long as the lesser is worth shedding.
- A piece that is found damaged while its server waits for a directory is now rebuilt. Before, `status` counted it until that server restarted.
- A shard no longer stops for 5 s at a time when its servers are at their bound of unwritten flushes.
- A server no longer takes an error in looking for a file to mean that the file is absent.
- A member can no longer fill a leader's memory with a false list of its pieces.
- A follower refuses an imported session, or a checkpoint, whose count of reports no honest leader could have.
- `rekey --fresh`, `root retire` and `recover` ask first if the shards have yet to compare their logs with the archive, as on snapshots. Finding that out takes up to 21 s while a shard commits nothing.
- `rekey --fresh`, `root retire` and `recover` ask first if the shards have yet to compare their logs with the archive, as on snapshots. Finding that out takes up to 21 s while a leader commits nothing, or no shard has one.
- A server that runs out of descriptors no longer exits as it tries to rejoin. One whose hard limit on open files is under 256 refuses to start, and says how to raise it.
- `register` names a blocked vehicle at every run while the block holds, in case the run that registered it was killed.
- A server refuses a peer's request for a copy, or a range of one, that is longer than a true one could be. It also refuses a checkpoint that is over 256 MiB long or could unpack to over 768 MiB, which [limits a shard](../docs/limits.md#very-large-shards) to between two and five million vehicles, and a page that unpacks to over 1 MiB.
- A part of history that is read from a peer must be the one that the manifest names, and a false page or header no longer crashes a server or stops a repair.
- A server refuses a peer's checkpoint whose list of history contradicts itself. It used to save it, and crash.
- The router no longer keeps a standing queue after its servers have stalled.
- The router no longer takes an overloaded server for dead while that still answers vehicles.
- During a surge of backlogs, a vehicle that reports often no longer waits with them. When every vehicle is behind, full packets go first.
