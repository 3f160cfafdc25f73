# What the fixes cost under faults

Four workloads ran before the fixes for correctness, at `7bb62ac`, and after nearly all of them, at `bb97b876`.
**Each figure is from one run, on one 32-core machine,** with the commits taken in turn. One run cannot tell a small change from noise.

```text
cargo build --release --locked
rm -rf o; target/release/wrenfield-lab drill workloads/outages.toml --out o --drop-record > log 2>&1
scripts/figures o/result.json
```

`hotspot.toml` is not in `workloads/`. It has five sites of one server, and 400,000 vehicles with a round trip of 40 ms, all at the first site.
They report every 5 s, and ten times as often from 10 s to 30 s. It lasts 90 s, with seed 33, `drain_s = 90` and `audit = 0.02`.

| | `7bb62ac` | `bb97b876` |
|---|---|---|
| `hotspot.toml` | Passed | Passed |
| The queue is gone at | 42 s | 42 s |
| Acks a second while it stands, and in its worst 5 s | 554,000, and 84% | 557,000, and 87% |
| Datagrams a report | 1.61 | 1.60 |
| CPU a report, µs; peak memory, MiB | 10.2; 721 | 10.7; 686 |
| `surge.toml` | No verdict | Passed |
| The backlog cleared in | | 11.3 s |
| Other vehicles' worst second meanwhile | | 3.6 s |
| CPU a report, µs; peak memory, MiB | | 15.9; 1,033 |
| `outages.toml` | Passed | Passed |
| Worst second's p99, ms: a restart, a crash, a pause | 137, 381, 424 | 156, 381, 471 |
| A site cut off; two crashes while a third server is away | 1,163, 1,655 | 1,212, 1,778 |
| Queries failed, of 13,864, and their p99 | 30, 103 ms | 31, 125 ms |
| CPU a report, µs; peak memory, MiB | 38.1; 390 | 42.2; 391 |
| `gray.toml` | Passed | Passed |
| Worst second's p99, ms: late sends, a narrow link, slow syncs, freezes | 766, 1,393, 157, 477 | 893, 1,425, 158, 446 |
| Seconds with a p99 over 250 ms | 4 | 5 |
| CPU a report, µs; peak memory, MiB | 76.6; 175 | 85.0; 181 |

**The surge has no comparison.** We allowed it 220 s, which was too little. The earlier commit was stopped in its checks, before it wrote a result.
The later one was stopped too, but had written its result.

## What got worse

- CPU a report rose by 5% in the hotspot, and by 11% in both `outages.toml` and `gray.toml`. In those two, a report also takes 3 more bytes on the link.
- Most faults' worst seconds rose, by up to 17% or 127 ms, and queries' p99 in `outages.toml` rose by 21%. Those worst seconds still meet their aims.
  The later commit waited longer for the host's cores in both workloads (16 s against 7, and 46 against 1), which may be part of this and of the CPU.
- In the surge, other vehicles' worst second was 3.6 s, against an aim of 1 s. Older commits had [2.3 and 2.9 s](earlier-figures.md#load-and-overload) on other hosts, so we cannot say
  that the fixes caused it. The driver itself was 0.9 s behind at its p99. Peak memory still misses its aim of 1 GiB, by 9 MiB.
