# Compaction without the network

## The problem

A compaction merges 32 flushes. Each holder of a part merged its own, and then both holders of parity fetched all three merged parts.
On `workloads/between-sites.toml` that was 236 of the 742 bytes that a report of 113 sent between sites, and at the target that traffic costs far more than the servers.
The aims were 540 bytes between sites, and 8.2 bytes written for each of payload. A five-year shard's manifest, a query of one vehicle's month, a restart, a failover, memory and the bytes kept were all to stay as they were.

**The first aim is met. The second is missed, and we now write more than before.**

## What a merge buys

To write 8.2, nothing may be written twice, so we first counted what the merge is for.

```text
cargo run -p wrenfield-segments --example merged_or_not
```

That writes one part of a segment's reports as 32 files, as 4 and as 1, and reads 50 vehicles back. A month is 518,400 reports, and its figures are scaled up from that one segment.
A read is one request to a file. The tracks are made up, and compress better than real ones.

| Vehicles in the shard | Files | Random: bytes a report | Reads for a month | MB | Tracks: bytes a report | Reads for a month | MB |
|---|---|---|---|---|---|---|---|
| 4,200 | 32 | 124.5 | 192,499 | 259 | 12.8 | 110,937 | 92 |
| | 4 | 118.5 | 20,498 | 139 | 12.1 | 20,498 | 20 |
| | **1, merged** | 115.5 | 10,438 | 81 | 11.8 | 10,438 | 12 |
| 200,000 | 32 | 125.6 | 3,369,600 | 5,479 | 22.6 | 3,110,400 | 4,788 |
| | 4 | 123.6 | 487,270 | 954 | 13.7 | 393,247 | 667 |
| | **1, merged** | 123.8 | 189,317 | 479 | 12.7 | 102,917 | 306 |

A busy shard's flush has two reports of each vehicle. Written once, a vehicle's month lies in 259,000 places, and each report is compressed beside other vehicles' and not beside its own.

## The options

A *unit* is one piece of a segment, which is 39 bytes a report here. Until now a flush wrote five units, and a compaction wrote five and sent six. Rows that were not built are by arithmetic.

| Design | Units sent | Written | What else it costs | |
|---|---|---|---|---|
| As it was | 6 | 10 | | Built. It is `tuning.fetch_to_compact` |
| Flushes eight times as large, never compacted | 0 | 5 | Eight times the memtable and the log to replay, four times the manifest, and two to four times the reads. A quiet shard flushes each hour anyway, so its manifest grows 32-fold | Not built |
| *Bundles*: one entry in the manifest over 32 unchanged flushes, merged only on the way to the archive | 0 | 5 | 11 to 30 times the reads, and 78% more kept of a busy shard's tracks | Tried, and its code was lost. It took 736 bytes to 501. To bound a query it still merged shards of over about 16,000 vehicles without an archive, so `fleet.toml` gained nothing |
| Bundles with an index of where each vehicle is | 0 | 5, and the index | It saves the walk through each file's indexes, but not a read of each column in each flush. It keeps more still | Not built |
| Parts are merged, and the flushes' parity stays | 0 | 8 | A rebuild must turn merged parts back into the flushes' exact bytes, so no encoder or compressor could ever change | Not built |
| The log is kept until the compaction, and merged from | 0 | 5 | A holder of parity must sort 1 to 2 GiB, in memory or by writing it again. Long logs [have stalled before](sharing-the-disk.md) | Not built |
| One holder of parity makes both | 4 | 10 | | Not built |
| One holder of parity keeps inputs, and sends the other its piece | 1 | 12 | It misses 540, and one server waits for another | Not built |
| The holders of parity keep whole copies of a flush, and no parity | 0 | 14 | The manifest, repair and restores would all have two kinds of placement | Not built |
| **Each holder of parity keeps two parts beside its parity, as a cache** | **0** | **14** | Every report is merged three times | **Built, and the default** |

Parity depends on all three parts, so its holder must have three units of knowledge. It gets them free, from the log, and can only store them or be sent them again.
So any design that merges trades sent bytes against written ones, and any that does not breaks the bounds on queries and on what is kept. We chose the bytes that are paid for.

## How it works

A holder of parity already encodes all three parts at a flush. It now writes two of them to `*.input` files, after its parity and without a sync. With that parity they give the third.
When the leader orders the compaction's parity, the holder runs three merges side by side and codes their bytes as they come. It stores no merged part. The parts' headers are known last, so the first block is written again at the end.

The order names the three real parts by their fingerprints, which depend on every byte. The parity is kept only if the holder's own merges have those. Otherwise it fetches, as it did before.

Nothing counts on an input, and no format, message or manifest has changed. Inputs exist only while their flush's parity is listed, so expiry, purges, the archive and moves delete them with no rule of their own. Repair, scrubs and restores never see them.

| Case | What happens |
|---|---|
| Some are missing, as after an outage | They are fetched, if that is under half of the merged parts |
| One is damaged, or another build made the parts | The merge fails a checksum or a fingerprint, and the merged parts are fetched |
| The disk has a job waiting, or the shard has three compactions' worth | The flush keeps none |
| The disk is filling | They are deleted before any repair or compaction would have to wait |
| A purge of a compacted segment | It has no inputs, and fetches as before |
| Three disks are lost | Inputs that have the lost parts are not used, so the loss is what it was before |

## What it gives

One run each of a development build, side by side on an overloaded machine, with ext4 in memory. So only the bytes count. Every check held.

| `between-sites`, for each report of 113 bytes | Aim | With `fetch_to_compact` | By default | |
|---|---|---|---|---|
| Bytes between sites | 540 | 742 | 523 | Met |
| Of those, to compact | | 236 | 0 | |
| Bytes written for each of payload | 8.2 | 9.2 | 10.6 | **Missed** |
| Bytes kept | No more | 197 | 197 | Met |

Those leave out TLS, TCP and IP. With them the default sent 544. The runs had 17 and 15 elections, and the rest of the difference between them is in their frames.
Peak memory was 261 and 256 MiB. The drill's CPU figure ends before most of the compaction, so what the two further merges cost was not measured.

That shard has 4,000 vehicles. The same workload with 100,000, each reporting every 4 s for 100 s, is compacted by the drill's command at its end:

| | Between sites: fetching | By default | Written: fetching | By default | Kept, by both | Peak MiB: fetching | By default |
|---|---|---|---|---|---|---|---|
| Random, 113 bytes | 755, with 246 to compact | 506, with none | 1,123 | 1,291 | 205 | 249 | 253 |
| Tracks, 94 bytes | 42 to compact | None | 399 | 446 | 35 | 411 | 387 |

The tracks' totals between sites were 429 and 222, but those runs had 35 and 9 elections, so they cannot be compared.

## How we know that it is right

`storage/tests/disk/inputs.rs` compares the parity, byte for byte, with that of the real parts: with every input, with some missing or damaged, and with another build's merges.
In the storms one process in seven keeps no inputs, and servers run two builds. 207 new storms passed, and so did 30 more once light voters and splices had been added. Their holders merged 4,700 pieces of parity for themselves.
The recorder held through an upgrade from 0.3.0.

## Wrong guesses

- We expected an index to rescue bundles. Their cost is in where the reports lie, which no index changes.
- We first meant to give the holders of parity whole copies in the manifest. That writes the same bytes as the cache, and would have changed what every repair and restore relies on.
