# Writing less

**Problem.** At `e0146a7` the servers wrote 15.8 bytes for each byte of payload, before any second merge, and kept 5.3. Every replica wrote
each report to its log, to a segment, and again at two merges. The aims were 10 written and 3.3 kept, after all compaction.

Five logs cost about 5.5 even [with smaller records](a-smaller-log.md), and session snapshots about 0.9. That leaves 3.6 for history, and one
copy of a segment costs 1.07.

| Design | Written for history | Kept | |
|---|---|---|---|
| Five copies, compacted once | 10.7 | 5.3 | Built. It is `five-copies` |
| Three copies, compacted once | 6.4 | 3.2 | Built, and the default at `66d14eb`. It stayed as `three-copies`, whose last commit is `122c0fe` |
| Three copies, never compacted | 3.2 | 3.2 | Not built. After five years a shard has 600,000 segments, and a vehicle's history is in all of them |
| Three copies at a flush, coded at compaction | 5.0 | 1.8 | Not built, since it misses the aim |
| **Reed-Solomon 3 + 2 from the flush on, compacted once** | **3.6** | **1.8** | Built, and the default from `11e2089` |
| The log's own files as the first level | 1.8 | 1.8 | Not built. It needs a long log, which [stalled seven runs of eight](sharing-the-disk.md), and an index on disk |

The two candidates, on `endurance.toml` with a quarter of the vehicles for 120 s, once each. The machine was heavily loaded, so only the bytes count.

| Bytes for each payload byte | Written | Kept |
|---|---|---|
| Three copies, `66d14eb` | 12.8 | 3.21 |
| Coded, `9b8a0e5` | 9.9 | 1.81 |

Coded history at full load on a quiet 32-core VM, once each, with `wrenfield drill FILE`. Every check held, and the disk was never saturated.

| | Written | Kept | p99, worst second | Query p99 | CPU a report | Memory |
|---|---|---|---|---|---|---|
| `endurance.toml`, `9b8a0e5` | 10.15 | 1.80 | 34 ms, 64 ms | 27 ms | 14.7 µs | 638 MiB |
| `double.toml`, `9b8a0e5` | 3.62 | 0.36 | 80 ms, 210 ms | 55 ms | 12.4 µs | 623 MiB |
| `endurance.toml`, `2d5c744` | **9.83** | **1.79** | 37 ms, 103 ms | 30 ms | 14.2 µs | 688 MiB |
| `fleet.toml` at three times the rate, on tmpfs, `2d5c744` | | 1.79 | 24 s, 39 s | 1.6 s | 10.6 µs | 1,031 MiB |

The first run missed 10 by the snapshots of the busiest shards, whose 267,000 sessions were saved every 5 s. Such a shard now flushes at up to twice the
usual size. At the full size a shard has 4,200 sessions, so its snapshots cost almost nothing. The goal of 6 cannot be reached with five logs.

The last row is far worse than the 418 ms of `e0146a7`, and we have not found why. One suspect is ours: a memtable now waits for its seal, and a
shard with two waiting refuses backlogs. `surge.toml` and `archive.toml` were run at `2d5c744` only side by side, which overloaded the machine.
Both kept every promise, but their waits say little: the backlog took 31 s, and the worst seconds were 20 s and 13 s.

Run one after the other at `23c1e1f`, the surge's backlog cleared in 11.1 s, other vehicles' worst second was 6.6 s, and the archive's outage did not show in the waits. Servers
declared themselves cut off seven times in that surge, and we have not looked at when. Three times the rate failed to drain, with 735,000 packets refused.

CPU missed its limit of 11.3 µs. In a profile at a quarter of the load, flushes, copies and reads were 15% of the servers' CPU, where flushes
alone had been 26% at `e0146a7`. That profile had no compaction in it, and we did not find where the rest of the rise lies.

## Parts, and not stripes of bytes

The usual way is to cut one file into three runs of bytes. Then no piece is a Parquet file, every lookup reads from other servers, and one server
must read everything in order to compact it. We divide the *reports* instead, by session, and make each third a file of its own.

- A vehicle's history is on one server, which answers a query in one round trip, and DuckDB still opens the files.
- Each holder of a part compacts its own files. Only parity crosses the network.
- At a flush nothing crosses it, since every voter has the log. The two holders of parity encode all three parts for themselves.

The price is that parity is as long as the longest part. With thousands of vehicles that is under 1%, and with one it makes three copies.

Parity is over the files' bytes, and two builds may encode the same reports differently. So a piece of parity is known by the fingerprints of
its three parts. If those do not match, the leader has it made again from the real ones. The simulation runs two builds side by side.

## Who holds what is not in the log

We first meant to commit each holder's list of files. But any restart may bring an old disk, so the log would be wrong just when it mattered.
Replicas send inventories instead, which expire, and the log has only the decisions that let something be deleted.

That has its own trap, and we fell into it. The leader compared a flush that it had just applied with inventories from before it, found no
copy, and after a write-off gave the flush up for lost. A second reader found that on real processes (`15f25f4`).

## After five years

One level of 32 flushes gives a shard of the full fleet 18,000 segments, and a server 90,000 files. The manifest is then about 1.3 MB in each
checkpoint. A query for recent reports looks in at most 31 small segments, and one for old reports bisects. None of this has been measured at
that age. A rebuild reads three times what it writes, and at the default 64 MiB/s takes 5.7 hours for each month kept, which is no better than
before: what changed is that acks no longer wait for it. Only [an archive](../docs/archive.md) stops it growing.

## The risk of loss

Take 480 servers, disks that fail independently 2% a year (λ), a year of history, and one server doing a whole rebuild at 64 MiB/s (T). A given
three disks are lost together 3λ(λT)² times a year. With two gone, one unreadable block among the rest loses a part too; we take one in 10¹⁷ bits.

| | Fatal sets of disks | T | Disks alone | Two disks and a bad block | In all, a year | With five years kept |
|---|---|---|---|---|---|---|
| Coded | 4,800 of three | 68 h | 7 × 10⁻⁶ | 8 × 10⁻⁶ | 1.5 × 10⁻⁵ | 4 × 10⁻⁴ |
| Three copies | 480 of three | 41 h | 2.5 × 10⁻⁷ | 1.4 × 10⁻⁶ | 1.7 × 10⁻⁶ | 4 × 10⁻⁵ |
| Five copies | 480 of five | 68 h | 3 × 10⁻¹⁴ | | under 10⁻¹² | under 10⁻⁹ |

With disks that misread one bit in 10¹⁵, the fifth column is a hundred times higher. Failures that share a cause are not in this at all, and
probably matter more. That is why an operator can ask for five copies.

## Three copies are removed

`three-copies` survived the same failures as `coded`, and wrote 12.8 bytes against 9.9 and kept 3.21 against 1.81. It rebuilt a disk with a third of
the reads, but an operator who will pay for less risk has `five-copies`. It was also the only scheme in which a voter held nothing, a case that every
user of `Holders` had to allow for. Check out `122c0fe` to run it. The formats of the directory and of checkpoints were raised, since both number the schemes.
