# Segments: their index, their cost and their merges

Figures are from `cargo run --release -p wrenfield-history --example measure` at `e0146a7`, which then ran one shard of the fleet workload (133,000 sessions,
cuts of 32 MiB, random payloads of 40 to 200 B), on a 32-core VM that was busy with other work. Expect ±30%.

## An index of our own inside a Parquet file

Every byte read back must be checksummed, and a lookup must cost the same in a 4 GiB file as in a small one. `parquet` 60 writes
no page checksums (its source has a TODO there), Parquet has none for the footer, and its page index grows with the file.
Reasoned about and not built: a sidecar file, which makes two files to keep in step; tiny row groups, which swell the footer; and a
cache of parsed footers, whose memory grows with age.

Parquet readers go only where the footer points, so we put a header and a two-level index in the gaps between row groups, with an
XXH3 for every page. A lookup is seven reads, with no cache and no file kept open: **50 to 110 µs a file** from the page cache, at
32 MiB and at 512 MiB alike. DuckDB 2.0.1 reads the files as they are. A report takes **payload + 10.0 to 10.2 B**.

With 105 million reports in 375 cuts, merged into 16 segments of up to 4.3 GB, opening the history took 4 ms, a look in every segment
4.4 ms in all, and a report payload + 7.6 B. The process peaked at 86 MiB, its 32 MiB of input included. That run shared the machine
with four times as many threads as cores, and its cuts and merges took 600 and 650 ns a report.

## CPU a report

All five replicas pay it, so the aim was 250 ns.

| Step | Cut, ns | Merge, ns |
|---|---|---|
| The library's column writers, straight to the file | 830-920 | 1,110-1,220 |
| Writes of 256 kB instead of its 8 kB | 680-890 | 640-710 |
| Touch 64 payloads before copying them | 500-720 | 660-860 |
| Build payload pages from one buffer, not from counted values | 440-490 | 580-670 |
| Row groups of 4,104 rows instead of 16,416, to stay in cache | **260-410** | **360-410** |

The guess was that sorting and encoding would dominate. They did not: the kernel did at first, and then `memmove` (36%), mostly waiting
for payloads scattered through 32 MiB. The aim is missed by a little. A third of what is left is the kernel's: `dd` costs 0.6 to
2.2 ns a byte through the page cache here, and 0.18 with `O_DIRECT`. We did not take that, since queries mostly want the newest
segment and would then wait for the disk.

## Compression, at merges only

On 57,960 real GPS fixes as CSV lines (Eftelioglu et al., IWCTS 2022, CC BY 4.0), zstd level 1 over pages of 513 took a payload from 74 B to
24 B for about 300 ns, which would double a cut's cost. So cuts stay plain, and a merge tries the first 4 kB of each row group's payloads.
If that saves an eighth it compresses all four columns. A report of the traces then takes **27.8 B in all, against 85 B** in its cut.
Random payloads stay plain and pay only for the sample, under 1% of their bytes. The choice depends on the bytes alone, so replicas
still write identical files. DuckDB 2.0.1 read every report of such a file.

## Where a query starts

Segments were tried newest first, so a parked vehicle was looked for in every one written since: 24 after a quiet month, and at the brief's
rate 70 more each month. A session already kept the second of its last report, and the feed's timeline says which cut that is. A query now
starts there, at no cost a report. Old reports of an active vehicle are still found by walking back.

## Merges are a function of cut numbers

Aligned blocks of 16 and of 128 cuts, so a report is written three times at most and a shard has at most 22 segments smaller than
the largest. Any two segments are then disjoint or nested. That removes the manifest (after a crash, a segment inside another is
deleted), and lets a replica take whichever segment a peer has for a missing cut. The sizes were reasoned, not raced.

## Big writes and the log's syncs

The log wrote 40 kB a sync while five threads each wrote a 32 MiB file about once a second. Two runs of each, three windows a run:

| The big files | Log sync p99, ms | p99.9, ms |
|---|---|---|
| Written, then synced once | 8.6-15.4 | 24-54 |
| `sync_file_range` after each MiB | 4.4-9.0 | 8-12 |

## What the benchmark of age found

Its first run missed 50 ms for a query with only four segments, at a median of 40 to 45 ms on a busy machine. Age had nothing to do with it: a
query's confirmation waited for the leader's next beat. It is now asked for at once, at the price of a round of heartbeats, and the median is 6 to
14 ms. The feed's readers, who always have a call waiting, keep to the beat.
