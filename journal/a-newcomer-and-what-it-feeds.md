# A newcomer, and what the group feeds

A model that had written none of it followed the guides for gateways, a cloud, access and the feed's consumers, at first with only the manual and the release binaries of `244e1462`. It then read the source, and tested the sink, the example consumer and MinIO under faults.
Everything ran on loopback, on a 32-core machine whose load average was 150 to 290. So times are upper bounds, and only counts and CPU mean much.

## What the manual got wrong

Each task could be done. These sentences were untrue, or were misread, and have been rewritten.

| Guide | What happened |
|---|---|
| Gateways | The bridge's `--credentials depot.gateway` was not where the command above it wrote that folder. "No topic may match two of the bridge's three" had to be read twice. A date with no time zone is not used. Nothing said how slowly a bridge starts |
| Cloud | `further`, a site's two numbers and "announce nothing" were not explained. The `docker run` line put no limit on the audit log |
| Access | An issuer's reader, "anywhere", failed for want of `--api`. "Only a sender's certificate has its expiry" read as if no other role's had one. A server that a provisioner added had no `archive.env` |
| Audit | A refused connection's `method` is null, and not absent |
| Archive | MinIO refuses the lifecycle rule that aborts uploads |
| Kafka | It did not exit at every missing right: [3661](bug-3661-the-sink-retried-three-final-refusals.md). A file of properties with a byte order mark was refused, under a name that looked right |
| The API | "Any cursor whose place in the list is new" is wrong for a limited reader: [3660](bug-3660-the-example-consumer-skipped-or-stuck.md) |

A zone's address was given to one of its servers, so no balancer was tried. Nor were Docker and Kubernetes, which this machine lacks.

## The sink and the consumer under faults

Four gateways saved known payloads for 240 vehicles, while one sink and one consumer followed the feed. Each run lasted 200 s. It drew at random from killing one to three servers, pausing two, killing or pausing the sink, its helpers or the consumer, pausing the broker, and splitting a shard.

| Run | Kills and pauses | Acknowledged | Missing, repeated or out of order: in Kafka; in SQLite | Looks at the lag; reports that it wrongly covered |
|---|---|---|---|---|
| 1 | 48 | 155,640 | 0; 0 | 5; 0 |
| 2 | 56 | 150,240 | 0; 0 | 8; 0 |

The lag was checked to within a second, against all that the broker had been sent, committed or not. Neither program ever exited by itself. Crashes were the case that their authors had thought of: all three faults of 3660 came from reading the consumer beside the guide.

The broker was `noida-db`. Debian and conda-forge have only Kafka's clients, so the sink has still not met Apache Kafka.

MinIO was set up as the guide says, and then paused and killed, with a server, while a van sent 9,000 reports. Acks went on, and a read of archived reports was refused. Afterwards a query had all 9,000, and so had the table in Polars.

## The bill

Its sums were right. Three of its inputs were not:

- Its 550 bytes between zones was the figure for five sites, where four copies cross. On three, two or three do: 265 or 401 bytes for a report of 113. A report that arrives outside its leader's zone crosses once more, so the total stands as an upper bound.
- It promised a third from light voters, which was measured only with more sites.
- It left out tails and deleted versions, which add $40.

## A provisioner still cannot expire

| Option | Why not |
|---|---|
| A date in its certificate | TLS would cut its servers off at that date |
| A date in its record, after which `add` is refused | It needs no new layout, but does not bind a thief, who can certify a key under an existing server's id |
| The directory records each server's key as it is added | It would work. It adds a field to a stored layout, and needs a way to learn the keys of servers that exist |

The guide gives the way round: add servers, certify them again with the root, and revoke the provisioner. A server that was added in that way went on acknowledging.

## The audit log

The release binary crashed under Callgrind, and the machine has no counters. So a debugger stepped through the two functions that make a line, in real queries. Ending and writing one took 7,241 to 9,565 instructions in five queries, and beginning one took 235 to 2,696 in four. The line had 241 bytes.

| The asked server's CPU for each of 8,000 queries, in µs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| With a file | 193 | 222 | 239 |
| With `/dev/null` | 228 | 212 | 223 |

The difference is below the noise. 180,000 calls with URLs of 15 kB wrote 2.7 GB in under three minutes, and left eight files of 1,841 MiB in all, the largest of 258 MiB. With a pipe that nobody read, a server answered 4,000 calls, counted 2,878 lost lines, and then acknowledged 200 reports.

## At two million vehicles

The group had six servers in three zones, with the default settings and disks on a tmpfs. Every vehicle was enrolled for one gateway, and a third had each zone as its home. The steps ran once, in this order:

1. Mosquitto was given one message for each vehicle. The bridge saved 152,055 in 128 s, and then [stopped for good](bug-3662-a-long-backlog-stopped-the-bridge.md). Nearly all of that time was look-ups of names, 32 at once. That is [known](gateways.md), and was not improved.
2. A Python script of six processes claimed each session and saved a dated report of 100 bytes, in batches of 2,000.
3. `command send --vehicles` queued a command for each, which split 6 shards into 24. The script fetched and finished them, 1,000 at a time, and failed every hundredth. `command totals` said 1,980,000 done and 20,000 failed, in 0.1 s.
4. The sink and the consumer each copied the feed. Each had 2,152,055 reports, of 2,000,000 vehicles.
5. The root key was put under a passphrase, and an issuer was made, used and revoked.
6. A zone was killed and started again, and a server was stopped.

The figures are in the guides: [gateways](../docs/gateway.md#times-at-two-million-vehicles), [a cloud](../docs/cloud.md#times-at-two-million-vehicles), [issuers](../docs/access.md#issuers), [Kafka](../docs/kafka.md) and [the consumer](../docs/data.md#the-feed).
