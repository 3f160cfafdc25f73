# The Kafka sink: where its cursors live, and who may move them

## The problem

`wrenfield feed --exec` gives each report at least once, since its cursors are in a file and the reports are elsewhere. For exactly once, the two must
commit together, and a process that was taken for dead must be unable to commit at all. The options below were reasoned about, and only those in bold were built.

## Where the cursors are kept

| Option | Why not |
|---|---|
| A file, and an idempotent producer | A crash between the commit and the file repeats a batch |
| A consumer group's offsets, with the cursor as their metadata | Kafka deletes the offsets of a group with no members after a week, and limits metadata to 4 KiB. A sink that had been down would start again in silence |
| The last record of each of the topic's partitions | Retention deletes it, and an idle shard has none |
| **A compacted topic, written in the reports' transaction** | Kafka Connect does the same for its sources. One record holds all of a lane's cursors, so a split replaces a parent with its children at once |

A new producer does not read that topic "to the end", which stops short of a transaction that is decided but whose marker has yet to arrive. It commits a record of its own, and reads up to that.

## Fencing

Kafka lets one producer at a time use a transactional id. So the question is what an id stands for.

| An id for each | Why not |
|---|---|
| Process | Going from two processes to three moves shards between ids, and nothing fences their old writer |
| Shard | A split would hand cursors from one id to two others, and a vehicle's order would depend on both |
| Root | Safe, but a producer has threads and connections for every broker, and a large group has hundreds of roots |
| **Lane: the roots whose number is the same modulo 12** | A lane's vehicles never change, so any process may take any lane. The price is at most 12 processes, and that one root cannot be shared |

A fenced sink stops. If it tried again it would fence its successor, and so on for ever.

## Two programs

The helper could have linked our feed reader. Instead `wrenfield` reads the feed with the code of `feed` and `export`, and writes lines to a helper that depends on none of our crates.
To it cursors are text. It recovers from nothing: it exits, and the next one asks Kafka. So a lost commit, a kill and a first start all take one path.

## What the stand-in for Kafka does differently

We found no Apache Kafka to test with, and used `noida-db` 0.2.3. It differs in three ways that matter.

- **It keeps its data in memory.** SIGTERM saves it, and SIGKILL takes it back to its last save. Reports and cursors go back together, so the topic ends up right, but a consumer that was running would see some twice.
- **It forgets its transactions at a restart,** aborting the open ones, and then lets their producers commit as if nothing had happened. Our first helper let librdkafka reconnect, and 86 reports went missing in
  one restart. We had guessed that checking the offset of each cursor record would notice a broker that had gone back, but this one had not. Now a helper exits as soon as it has lost every broker.
- **A `read_committed` fetch that begins after an abort hides all that the same producer has committed since.** It looked as if every lane had stalled. A few lines with no Wrenfield in them showed the same,
  so the test reads each topic in one fetch.

## The test

`sinks/kafka/check` has 2,000 vehicles send a report a second each. It kills sinks 16 times, and also their helpers, the broker and two servers. It splits two shards, adds two sites, and
replaces two sinks with three while one is paused. It then compares every field of every record with what queries give.

| Run | The comparison found |
|---|---|
| As it is | Nothing, in 134,159 reports |
| The same topic, read with `read_uncommitted` | 7,217 repeats, so the kills did land inside transactions |
| A sink that began late | 146,106 missing |
| Planted: the cursors are committed 100 ms after the reports | 613 repeats, and 7,351 in a second run |

The first three are part of every run.

## Rate

`wrenfield up --vehicles 30000` ran for 45 s, and one sink then delivered the backlog to a new broker, three times, while the vehicles went on. All shared a 32-core VM
with other work, at a load average of about 115. Six lanes had a shard. Payloads were 47 bytes and records 143, with no names. `wrenfield` was a development build.
Times run from the sink's start to the first look, one every 0.5 s, at which it had caught up.

| Reports committed | Time | Reports/s | CPU of `wrenfield` | CPU of the helpers |
|---|---|---|---|---|
| 1,431,917 | 3.04 s | 470,000 | 1.25 s | 2.51 s |
| 1,575,671 | 2.53 s | 620,000 | 1.28 s | 2.54 s |
| 1,710,516 | 2.64 s | 650,000 | 1.34 s | 3.03 s |

We have not run it behind 400,000 live reports a second, nor against a broker that writes to disks and replicates.
