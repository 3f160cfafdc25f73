# Segments, or an LSM tree

History was built as Parquet segments on the strength of a benchmark that left out their merges. An LSM tree would be less code of our
own, so we put `fjall` 3.1 behind the same operations (write a cut, settle, read a range, rebuild a replica) and ran both. It takes each
cut by sorted ingestion, past its own journal and memtable, with 32 kB blocks and no filters. That side is in commit `040869c`:

```text
cargo run --release -p wrenfield-history --example measure segments|fjall|fjall-16|fjall-lz4 FOLDER [TRACES]
```

It ran in that harness only, and never inside a server. Times are CPU, the kernel's and background threads' included, from one run
each on a 32-core VM at a load average of 90 to 185. They are up to twice [those of a calmer hour](history-segments.md); bytes are exact.

## Fleet-like cuts

20 million random payloads of 120 B on average, from 66,000 vehicles, in 143 cuts of 16 MiB. That pays for both merges and then leaves
16 segments, which is close to the worst for a query.

| A report | Segments | `fjall`, compacting after 16 cuts | `fjall`, after 4 (its default) |
|---|---|---|---|
| CPU to cut + to merge, ns | **518 + 1,069** | 997 + 2,194 | 1,141 + 5,319 |
| Bytes written | **345** | 471 | 1,118 |
| Bytes kept beyond the payload (the aim is 12) | **6.8** | 15.5 | 14.8 |
| CPU to rebuild a replica, both ends, ns | **180** | 970 | 758 |
| Query, warm: a vehicle's last 10, µs | 341 | 486 | **155** |
| its first 10 | 1,298 | 453 | **92** |
| all 303 | 1,409 | 593 | **275** |

## Real traces

57,960 GPS fixes of 805 delivery drivers as CSV lines of 73.7 B (Eftelioglu et al., IWCTS 2022, CC BY 4.0), each used once, in 16 cuts.

| | Segments, zstd at the merge | `fjall` with LZ4, its only codec | `fjall` without |
|---|---|---|---|
| Bytes kept a report, keys and times included | **27.8** | 53.7 | 90.2 |

## Why segments stay

All five replicas pay for writes, on every report. `fjall` takes 5 × (3.2 − 1.6) = 8 µs more for each at best, as much as our whole goal for
a report. It wins on reading old reports, by a millisecond, out of the 50 that a query is allowed. It also misses the aim for size.

Three more reasons were reasoned, not measured. Replicas of a tree compact when they like, so they share no files, and one flipped bit
would mean copying reports one by one, where we copy one segment. The feed and retention go by time, which is a run of segments, but a
scan of the whole tree. And DuckDB could not open it.

What we give up is a cost for old reports that does not depend on age: see [With age](the-first-version-measured.md#with-age).
