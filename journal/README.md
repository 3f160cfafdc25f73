# Journal

One file for each key decision: the problem and how we knew, the options with their numbers, why one won, and what failed.
Each describes the code as it was then. [`docs/architecture.md`](../docs/architecture.md) describes it as it is.
"The brief" is the statement of the problem, from which the five promises come. "The design" is the plan that was written before any code. Neither is kept here: an entry that departs from one says what it had.
Each `bug-NNN-*.md` tells of one bug: how it showed, its cause, its fix and its test. Its third line says whether it is still open, and it says who found it.
[The known issues](../docs/known-issues.md) list the open ones. A `.patch` is a design that lost or is unfinished, and an entry links to each.
Older entries say *cut* for a flush, *merge* for a compaction and *beat* for the batch interval.

| About | Entries |
|---|---|
| The shared context | [judging at the leader](judging-at-the-leader.md), [who decides the epoch](who-decides-the-epoch.md), [group time](group-time.md), [wrong clocks](wrong-clocks.md), [nothing rests on a date alone](nothing-rests-on-a-date-alone.md), [cold starts](cold-starts.md), [blackouts](blackouts.md), [packet and handshake cost](packet-and-handshake-cost.md), [the root key](root-key.md), [curing a theft](curing-a-theft.md), [credentials](credentials.md), [beside SRTP and TLS](beside-srtp-and-tls.md), [workshops and limits](workshops-and-limits.md) |
| Replication | [doubtful replicas](doubtful-replicas.md), [former voters](former-voters.md), [damaged logs](damaged-logs.md), [restarts without doubt](restarts-without-doubt.md), [election timing](election-timing.md), [failover](failover.md), [slow servers](slow-servers.md), [copying replicas](copying-replicas.md), [losing three replicas](losing-three-replicas.md), [new sites and regions](new-sites-and-regions.md), [absent voters](absent-voters.md), [zones](zones.md), [one log a site](one-log-a-site.md), [promised frames](promised-frames.md), [light voters](light-voters.md), [a relay within a site](a-relay-within-a-site.md), [shorter elections](shorter-elections.md) |
| Storage | [writing less](writing-less.md), [compaction without the network](compaction-without-the-network.md), [when to write a whole copy](when-to-write-a-whole-copy.md), [repair that does not finish](repair-that-ends.md), [disaster recovery](disaster-recovery.md), [tails in the store](tails-in-the-store.md), [whose is what in the store](whose-is-what-in-the-store.md), [history segments](history-segments.md), [segments or an LSM tree](segments-or-an-lsm-tree.md), [the log and damage](log-and-damage.md), [a smaller log](a-smaller-log.md), [keeping out of the log's way](sharing-the-disk.md), [followers keep no sessions](sessions-on-followers.md), [outliving a failed disk](outliving-a-failed-disk.md), [running out of disk](running-out-of-disk.md), [the archive](the-archive.md), [the table](the-table.md), [a shard of five years](a-shard-of-five-years.md), [an aged shard on real servers](an-aged-shard-measured.md), [finding archived reports](finding-archived-reports.md), [the feed's cursor](feed-cursor.md), [delivering the feed](feed-delivery.md), [the Kafka sink](the-kafka-sink.md), [erasure](erasure.md), [purging by splices](purging-by-splices.md), [a span of the archived feed](a-span-of-the-archived-feed.md), [names and latest reports](latest-reports.md), [footprints](footprints.md), [lost spans](lost-spans.md), [alarms from vehicles](vehicles-raise-alarms.md), [every restore a new group](every-restore-a-new-group.md), [names with one hash](names-with-one-hash.md), [guarding the archive](guarding-the-archive.md), [one list of endings](one-list-of-endings.md), [reports that a restore leaves behind](reports-that-a-restore-leaves-behind.md), [flagging what nothing can know](flagging-what-nothing-can-know.md), [answers that say what they cover](answers-that-say-what-they-cover.md) |
| Speed and scale | [the baseline](baseline.md), [the first version, measured](the-first-version-measured.md), [results before admission](results-before-admission.md), [turn length](turn-length.md), [the beat](the-beat.md), [admission](admission.md), [more than one thread](more-than-one-thread.md), [when the cores run out](when-the-cores-run-out.md), [congestion](congestion.md), [the allocator](allocator.md), [a report's CPU](cpu-a-report.md), [peer connections](peer-connections.md), [reaching a far leader](reaching-a-far-leader.md), [placement](placement.md), [a thousand servers](a-thousand-servers.md), [the full size](the-full-size.md), [what the fixes cost under faults](what-the-fixes-cost-under-faults.md), [and those since 0.2.0](what-the-fixes-since-0.2.0-cost.md), [reads that collapse](reads-that-collapse.md), [queries give way to reports](queries-give-way.md), [splitting a shard](splitting-a-shard.md), [bulk on credit](bulk-on-credit.md), [packet loss between sites](packet-loss-between-sites.md), [a full link is not slow](a-full-link-is-not-slow.md), [what a report costs](what-a-report-costs.md), [reads on credit](reads-on-credit.md), [pacing credit](pacing-credit.md), [slow disks and short outages](slow-disks-and-short-outages.md), [batches without timers](batches-without-timers.md), [what a query costs](what-a-query-costs.md), [parked vehicles](parked-vehicles.md), [the target on separate machines](the-target-on-separate-machines.md), [earlier figures](earlier-figures.md), [and those before 0.4.0](the-guides-figures-before-0.4.0.md), [short buffers](short-buffers.md), [a rebuild on full links](a-rebuild-on-full-links.md), [queries in the dark](queries-in-the-dark.md), [the soak](the-soak.md), [beside other systems](beside-other-systems.md), [where the time goes](where-the-time-goes.md), [a third of the full size](a-third-of-the-full-size.md), [what the fixes since 0.3.0 cost](what-the-fixes-since-0.3.0-cost.md), [batches follow free CPU](batches-follow-free-cpu.md), [one budget for a link](one-budget-for-a-link.md), [sharing an overload](sharing-an-overload.md), [routes that leave in 100 ms](routes-that-leave-in-100-ms.md), [failures, measured](failures-measured.md), [capacity, measured](capacity-measured.md), [peers beside the loop](peers-beside-the-loop.md), [why the ceiling collapsed](why-the-ceiling-collapsed.md), [AF_XDP](af-xdp.md), [junk](junk.md), [a handshake's floor](a-handshakes-floor.md) |
| Vehicles | [protocol 2](protocol-2.md), [protocol 3](protocol-3.md), [retries](vehicle-retries.md), [overload or a narrow path](overload-or-a-narrow-path.md), [the outbox](vehicle-outbox.md), [flash that ages](flash-that-ages.md), [the quota](quota.md), [firmware](firmware.md), [a vehicle's link](a-vehicles-link.md), [the radio bill](the-radio-bill.md), [urgent reports](urgent-reports.md), [times of making](times-of-making.md), [commands](commands.md), [commands that a restore lost](commands-that-a-restore-lost.md), [gateways](gateways.md), [gateways carry commands](gateways-carry-commands.md), [a rollout fits](a-rollout-fits.md), [a command can fail](a-command-can-fail.md), [crowded networks](crowded-networks.md), [unknown is not gone](unknown-is-not-gone.md), [`made_ms` is a bound](made-ms-is-a-bound.md), [a command is signed once](a-command-is-signed-once.md), [writers' numbers](the-group-issues-writers-numbers.md), [a call has one answer](a-call-has-one-answer.md), [the bridge's journal](the-bridge-keeps-a-journal.md), [stepping round a dead path](stepping-round-a-dead-path.md), [the signed list of addresses](the-signed-list-of-addresses.md), [no erasure before a read](no-erasure-before-a-read.md), [time off is vouched for](time-off-is-vouched-for.md) |
| Tools | [a group on one machine](one-machine-group.md), [seeing the fleet](seeing-the-fleet.md), [the router](router.md), [a cloud with no BGP](a-cloud-with-no-bgp.md), [the audit log](the-audit-log.md), [issuers, expiry and passphrases](issuers-expiry-and-passphrases.md), [a van's life](a-vans-life.md), [a newcomer and a van's life](a-newcomer-and-a-vans-life.md), [a second look at access and commands](a-second-look-at-access-and-commands.md), [the load driver](load-driver.md), [real faults](real-faults.md), [judging a run](judging-a-run.md), [operators' tools](operators-tools.md), [health from evidence](health-from-evidence.md), [commands that ask first](asking-first.md), [survey, plan and order](survey-plan-order.md), [paging on silence](paging-on-silence.md), [names and session ids](names-and-ids.md), [two binaries](two-binaries.md), [real anycast](real-anycast.md), [rolling upgrades](rolling-upgrades.md), [links between sites](links-between-sites.md), [fresh reports first in the driver](fresh-reports-first-in-the-driver.md), [one release back](one-release-back.md), [group version 5](group-version-5.md), [telling a fault's victims](telling-a-faults-victims.md) |
| The code | [the shape of the server](shape-of-the-server.md), [CI in one queue](ci-in-one-queue.md), [keeping `raft` pinned](keeping-raft-pinned.md), [changes up to 0.1.0](changes-up-to-0.1.0.md), [the changes of 0.4.0](changes-in-0.4.0.md), [following the manual](following-the-manual.md), [a dependable gate](a-dependable-gate.md), [whole runs of CI](whole-runs-of-ci.md) |
| Evidence | [faults known from reading](known-from-reading.md), [tests made strict again](tests-made-strict-again.md), [tests edited late in 0.4.0](tests-edited-late-in-0.4.0.md), [where the documents disagreed](where-the-documents-disagreed.md), [bugs found](bugs-found.md), [wrong answers in the tools](wrong-answers-in-the-tools.md), [the simulation](simulation.md), [real storage in it](real-storage-in-the-simulation.md), [fault runs](fault-runs.md), [planted bugs](planted-bugs.md), [fuzzing](fuzzing.md), [attacking the design](attacking-the-design.md), [the model of splits](the-model-of-splits.md), [the audit](audit.md), [the audit after flow control](audit-after-flow-control.md), [the check of restores from disks](the-check-of-restores-from-disks.md), [the last check of release 0.2.0](the-last-check.md), [a stranger restores a group](a-stranger-restores-a-group.md), [four features from outside](four-features-from-outside.md), [the check of commands](the-check-of-commands.md), [the check of the store](the-check-of-the-store.md), [a second look at salvage, roots and totals](a-second-look-at-salvage-roots-and-totals.md), [bursts are not slowness](bursts-are-not-slowness.md), [earlier checks of the promises](checks-of-the-promises.md), [nonces in one slice](nonces-in-one-slice.md), [tests without old servers](tests-without-old-servers.md), [the scripted simulations on other seeds](scripted-simulations-on-other-seeds.md), [the promises, with copies and quick failover](promises-with-copies-and-quick-failover.md), [and with light voters and a relay](promises-with-light-voters-and-a-relay.md), [the check of 0.4.0](the-check-of-0.4.0.md), [two silent servers](two-servers-silent-after-a-recovery.md), [a storm whose reader was slow](a-storm-whose-reader-was-slow.md), [a newcomer, and what the group feeds](a-newcomer-and-what-it-feeds.md) |
