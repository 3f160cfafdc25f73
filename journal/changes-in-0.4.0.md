# The changes of 0.4.0, as they were made

This is the list that was kept while 0.4.0 was written, with the smaller changes, their costs and each fix. [The changelog](../CHANGELOG.md) has the upgrade's steps, and the changes that most users notice, including the last ones.
Changes marked ‡ begin once the group is finalised on version 4.

## Changed

- `sink kafka --metrics-file` gives [the sink's lag](../docs/kafka.md#its-lag). There is [a consumer in Python](../examples/consumer/consume.py), and [a worked bill](../docs/costs.md).
- `vehicles --silent 15min` lists [the vehicles that have fallen silent](../docs/operating.md#silent-vehicles), which also have gauges and an alert. `vehicle` says why, and shows its last repeat or poll ‡.
- The status page charts rates and waits, outside `up` too, and `deploy/dashboard.json` is a dashboard for Grafana.
- `enroll --csv --skip-existing` enrols only a file's new rows. `revoke`, `erase` and `export` take [a list of vehicles](../docs/operating.md#lists-of-vehicles).
- `erase --until` takes [a former driver's reports](../docs/erasure.md#a-former-drivers-reports), and a reader can be [limited to reports since a date](../docs/access.md#from-a-date) ‡.
- An export is compressed with zstd, as is a file of reports that are left behind.
- `wrenfield redundancy light` sends reports to [only three voters](../docs/history.md#light-voters) ‡. That saves a third of the bytes between sites, and each failure stops acks for longer.
- A far site with two of a busy shard's voters is sent each report once ‡, which saves a group of three sites a third of its bytes between them.
- A gateway can [date its reports, and fetch and finish its vehicles' commands](../docs/gateway.md) ‡. `bridge mqtt` does so with `--made-at`, `--commands` and `--results`.
- A command can end as `failed` ‡, and `command totals` counts [a rollout](../docs/commands.md#rollouts) by state ‡.
- A server can take vehicles' datagrams by [AF_XDP](../docs/af-xdp.md), with `xdp_interface`. Without it, a flood of junk costs less too: the kernel then drops what is malformed, which is all counted as `malformed`, and forged packets are answered only within a budget.
- A handshake costs a server about 30% less if it has seen that vehicle before, for up to 18 MB of memory. A busy server does its peers' TLS and TCP on a thread of their own.
- A group with an archive copies its recent reports to the store every four minutes, as [tails](../docs/archive.md#tails) ‡. A restore from the store alone then loses minutes, and not one to three days. That doubles the bytes uploaded, and `tuning.tail_after_s` sends them sooner. `status`, `wrenfield_archive_lacks_seconds` and the alert `WrenfieldArchiveLacksReports` say how much the store lacks.
- A large shard's backup has only the vehicles that have changed, so an enrolment no longer uploads them all ‡.
- The Rust client no longer dials a connection for each read that a busy server has yet to answer.
- A purge has the store [copy what does not change](../docs/erasure.md#a-large-archive) ‡, so servers move as little as a fiftieth of the bytes. Shards time their purges, begin long ones sooner, and say in `status` when an archive nears the size at which erasures would be late. `deploy/alerts.yml` has a rule for that.
- A span of the archived feed no longer fetches its whole segment. The feed makes more requests of the store, and up to 48 at once.
- A server has a thread for handshakes on each core, from 2 to 8.
- While a loaded server is short of CPU, its API takes 200 new connections a second, from each address in turn, or 50 while reports are waiting. Their TLS runs at a lower priority.
- Queries are rationed while reports wait for a server's CPU, down to 100 a second.
- In an overload that lasts, vehicles take turns, so none is kept waiting until it ends and far fewer are refused twice.
- A server that its host slows stays in the routes if the rest of its site has no room for its vehicles ‡.
- `status` names the resource that limits a server which is shedding load, and its JSON has `limited_by` for each server ‡.
- A server that has CPU free batches every 11 ms from 100 reports a second up, so a quiet group's reports wait about 55 ms less, and its servers use up to a tenth of a core. One that is short of CPU lengthens its batches.
- A busy shard replaces a silent leader in about 120 ms, where it took 450 ‡. The nearest voter with a prompt disk succeeds it, and keeps an index ready, which costs some memory. The metrics count elections, and needless ones.
- Vehicles [step round a dead server or site](../docs/protocol.md#other-paths) by other ports and addresses, and copy a packet whose ack is late. `send`, `Client` and the examples do so from up to four UDP ports.
  Firmware opts in with `set_paths` or `wrenfield_set_paths`.
- The C library is larger, so the Cortex-M4 example no longer fits 128 KiB.
- A plan may have [further addresses](../docs/addresses.md), each of which leads to only some sites. The root key signs their list, `addresses publish` changes it ‡, and vehicles fetch it at their next handshake. `up` gives a new group three, `enroll` writes `addresses.bin` beside the credentials, and `status` has a line `paths`.
- A server on the disk of a group of version 1 or 2 is idle until that is finalised. It has the health `not_finalised`, and refuses calls with `NotMigrated`. `upgrade --finalise` takes `--without IDS`, for servers that are lost.
- `command send` [repeats a command with its first dates](../docs/commands.md#repeats), which it keeps in the sender's folder, so a repeat no longer extends its life. A command that was signed before a restore is held, even if it arrives later. Vehicles' receipts are up to 10 bytes longer.
- A group can run [in a cloud with no BGP](../docs/cloud.md). Servers have a plain health port, new certificates name their advertised hosts, and `deploy/kubernetes` has manifests.
- [The audit log](../docs/audit.md) has a line for every call to the API. The new unit keeps up to 2 GiB of it in `/var/log/wrenfield`, and any other server beside its `server.toml`.
- Admins, scrapers, enrollers, gateways and senders [can expire](../docs/access.md#expiry). [An issuer](../docs/access.md#issuers) gives short-lived credentials without the root key ‡, and that key can be kept [under a passphrase](../docs/access.md#keep-the-root-key-under-a-passphrase).
- A server also keeps its file `has-run.*` in the new unit's `/var/cache/wrenfield`.
- Reports that are erased on the group's count alone, beside a destroyed one, give `WRENFIELD_UNCHECKED` in place of `WRENFIELD_ACKED`, and a warning in Rust and `send`. `unchecked_reports` counts them for the flash's whole life.
- An urgent report costs its vehicle one more checkpoint.
- A replaced tracker takes up to 88 bytes of its shard's checkpoints ‡.
- A dated report takes 4 more bytes of a vehicle's flash, unless 0.2.0 or 0.3.0 has dated reports there. Those releases would send it without its time.
- `restore` and `inspect --left-behind` [write out as Parquet](../docs/disaster-recovery.md#reports-that-are-left-behind) the reports that a source has and the new group lacks. `inspect --left-behind` takes several disks, and those of another restore. `restore --abandon-later-group` obeys that group's erasures.
- Reads [have the flag](../docs/data.md#reports-that-are-perhaps-incomplete) `unconfirmed_after_ms` after a blackout ‡, and `follows_loss_ms` near an unsafe recovery too. The table's `vehicles` has the first as a new column, and a Kafka record as a field. Firmware of 0.1.0 now raises alarms too. `restore`, `bootstrap` and the commands that sign a new key say what they cannot know.
- Vehicles that have not reported since a split wait while their shard's ancestors do not answer. A shard keeps the times of its last 8,192 new keys, in up to 130 kB ‡.
- A server's first 8 MB to or from a bucket that is 100 ms away take about twice as long. In simulation, backlogs beside a dead server take 3% longer to clear.
- Compactions send nothing between servers ‡, which saves three tenths of the bytes between sites. Disks are written a sixth more, and two of a shard's servers keep [a cache](../docs/history.md#what-a-compaction-costs) of about 1 GiB. `tuning.fetch_to_compact` turns that off.
- The metric `wrenfield_between_sites_bytes_total`, and a drill's `between_sites`, count the bytes between sites by purpose, with the copies that compaction and repair make.
- `query --made`, or `made=true` in the API, goes by when reports were made. An empty answer by date of receipt says if that may differ. `saved_by` ends a query at a group time.

## Fixed

- `status` no longer says that any two disks may be lost while a server is stopping. Large reads regain their rate after a route has grown longer.
- If every link between servers lost 1% of its packets, a group held an election a second, and put sound servers out of the routes.
- While the control group's region was dark, another region's readers could not list or export their vehicles.
- If the link from a server to a shard's leader carried fewer reports than arrived, acks fell to nothing and stayed there. The excess is now refused, and a link that rare losses hold back gets more connections.
- One vehicle could fill a link between sites with packed reports that saved nothing, even after `revoke`.
- On links of 1 or 2 Mbit/s, a burst of large reads held up reports for 2 s, and long queries got sound servers put out of the routes. A page is now shorter while others wait, and one of a burst waits for up to 2.7 s before it is refused.
- A full server that was catching up could spend its last room on rewriting its log, and leave service.
- Queries timed out now and then while one server was dead and another's reads hung.
- The Kafka sink commits a backlog to slow brokers, and exits 1 at a setting that they refuse, naming it. On MinIO, `table` passes over a deleted group, and `archive set` says which `Deny` a key needs.
- One bad entry in a NAT could silence a vehicle for as long as it went on retrying.
- With a round trip over 10 s, commands, renumbering, giving up a lost report and some urgent reports waited for a quicker link.
- A graceful restart cost vehicles as long as routes took to move, if that was over 1.5 s.
- A server that stalled, or whose way in was choked, stayed in the routes for up to 3 s more if it had just sent a burst. One that was starved could blame its disk.
- A server whose kernel refused every reply kept its route. It now has the health `cannot_reply` ‡, or `slow_network` until then.
- Clocks that were over 15 minutes out shut servers out of a bucket, so nothing was acknowledged after a blackout.
- If 0.1.0 had restored a group in place from copies that named no store, `archive set` refused that group's store once its upgrade was finalised.
- Flash that misread, if only in one line of its bus, or that erased but took no write, could erase a vehicle's outbox or inbox. It could also make the vehicle repeat a report or a command, renumber itself or fall silent. A destroyed report could repeat another beside an urgent one. A silent chip could have its reports erased for a clone's, and a destroyed report could stop a full outbox for good. What is left is [known issue 3155](../docs/known-issues.md).
- After a loss, a vehicle of 0.3.0 or before no longer gives a waiting command the result of a lost one with its id and payload. The waiting one is `rejected`.
- Two processes of a gateway that started in one second were both told that one report was theirs ‡. A part that the group could not vouch for was refused, or saved again ‡.
- A kill of the MQTT bridge saved messages twice, and so did a repeat of a failed `send`.
- `send` kept nothing if it had no DNS, and failed at a last blank line.
- Two folders that enrolled offline could give two vehicles one history ‡. An enroller's `register` succeeded for a vehicle whose session another had used, and now refuses it.
- With no archive, an unsafe recovery or a restore undid revocations, replaced keys and erasures that only the lost disks had. Both now repeat those in the operator's list, whose lines their admins sign. If `unsafe-recover` is stopped before it has given that, run it with `--repeat-endings` ‡. That also puts in force a list that turns up later.
- A restore from both sides of a return to snapshots ignored an `erase` that had found nothing on its own side, and could destroy results and commands that came after the other side's erasure. It also destroyed later reports if a client had repeated an erasure across an unsafe recovery, and ignored a new erasure from a client whose clock was fast ‡.
- `root roll` could undo a revocation that another operator made just before its order. Two sites that were cut off together took a revoked admin's removal of a server ‡.
- The table gave erased reports until their purge. It now leaves them out from the keeper's next round.
- A command for a gateway's vehicle was queued in silence, though nothing could fetch it. Its sender is now warned until that gateway has asked for commands ‡.
- One sender's rollout could fill a shard, or its commands a mailbox, and shut out every other sender. A shard that a rollout fills now splits by itself ‡, and `command send` waits for that.
- If an unsafe recovery had forgotten a split, a restore dropped all that the shard had saved or revoked since, and the table listed the given-up reports too.
- A restore dropped a segment for a few bad bits in three pieces, and a forgotten store's reports and revoked credentials. Another history's erasure could take too much or too little of a split shard, and leave commands and results.
- A restore could revoke a key that was given since an unsafe recovery ‡. `restore --in-place` could not be repeated if it was killed at its end.
- If 0.1.0 had split a shard after an unsafe recovery, a query of the lost dates was short for a vehicle that had not reported since. If the shard saved nothing between the two, the fix needs the upgrade to be finalised.
- A shard with two lost disks and one snapshot went on without its last reports, though its store had a later footprint.
- `erase --now` missed the folders of a split that an unsafe recovery had forgotten. A site that it had forgotten came back with its revoked keys, so `add` now needs the store after such a recovery.
- A site that an unsafe recovery had forgotten could lose its prefix to another. Once it was added again, reads of its lost dates were short, and purges missed its old objects. `root roll` and `recover` listed its shard again, which stalled the group.
- `command feed` lost results behind one busy shard, or into a deleted file. It ignored SIGTERM in an outage, and could not go on after a restore that lost a split.
- After a restore or an unsafe recovery, the cursors of `command feed` could skip results, wait for ever, or fail over results that they had had ‡. They now begin again, and are longer. One shard that was down kept a new reader from all the others. Two readers could share one file of cursors.
- A command that was given one server failed if that took 2 s to answer a probe. It now tries for 10 s.
- The repeat of a command that a restore had lost could run after its cancel, or replace a newer setting. Its result could go to another command or sender. A cancel succeeded for a done command that 0.2.0 had forgotten. So for up to 30 days, a group that began before 0.3.0 [may refuse to cancel an id that it does not have](../docs/limits.md#commands).
- A server that woke from a pause could make `status` call sound history lost for a moment.
- `recover` dropped a server that another operator added while it ran. It now stops and names that server, unless you give `--despite-additions`.
- While every root shard was down, a server that restarted acknowledged nothing, even for a split shard that was up.
- `made_ms` is the latest that a report can have been made. It was too early if a vehicle's date was set forward, or if a report from before a boot's first date outlived that boot. It was late after a vehicle's restart, or a server's pause. A leader's pause may still make it late until the upgrade is finalised.
- `--newest` was wrong after a reboot, if the vehicle had been renumbered, its clock had gone back, or it had no date and was off for a minute ‡.
- `--newest` was wrong beside a report with no time, between two urgent ones, after a power cut in an ack or in an urgent one's push, and after a restore that kept the urgent one. One undated report could cost a backlog its times.
- A gateway that had just lost a vehicle was refused a part that was already saved, so the bridge also wrote it to `--rejects`.
- Uploads to a bucket could fill the buffer of a narrow link, and fresh reports waited behind them. They and their read-backs now give way, and come with the user agent `wrenfield`. The exceptions are [known issue 1963](../docs/known-issues.md).
- Long queries that shared a narrow uplink timed out or were refused. Their pages are now shorter.
- Backlogs could keep a server's loop behind for seconds, above all beside a dead server, and fresh reports then waited over 500 ms.
- A flood of small queries on a narrow link held up fresh reports for many seconds. The excess is now refused with 503.
- Some refusals named no time to retry. A busy shard's flushes could keep out another shard's backlogs, and syncs that varied slowed a backlog down, as they still do on a disk that is always flushing. A server that had stalled could go on blaming its CPU for a late link.
- A site's shards did not split if they were all overloaded alike, though it had a server to spare. They now do once their vehicles fall behind.
- If a shard was given up just after a move, and its heir was then lost too, `unsafe-recover` could name no other, and the shard never began again.
- A replica that was catching up could wait 10 s for each peer that had lately lost power.
- A server that was stopped while its disk was slow could leave about 400 MiB of old log files behind. A kill or a power cut still can.
- One slow sync in every few seconds stopped a server's compactions and purges for five minutes a piece. They now slow down to 4 MiB/s.
- A file that a killed command leaves unfinished is named `wrenfield-*.unfinished`, and is not hidden.
- `vehicle` shows the last welcome ‡, and no longer blames the credentials of a vehicle that only misses the replies. Neither it nor `status` ‡ calls a vehicle revoked when its old tracker is refused. `status` no longer says that reports came from every session.
