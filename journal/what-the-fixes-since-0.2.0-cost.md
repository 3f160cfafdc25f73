# What the fixes since 0.2.0 cost

Each workload ran three times at `b816d14c`, which is 0.2.0, and three times after the fixes. The commits took turns on one 32-core machine that ran nothing else. Every run passed every check.

```text
cargo build --release --locked
target/release/wrenfield-lab drill workloads/surge.toml --out /dev/shm/o --drop-record
scripts/figures /dev/shm/o/result.json
```

## Overloads

| | `b816d14c` | `c0e8f559` |
|---|---|---|
| `surge`: other vehicles' worst second, ms | 1,458, 1,573, 1,442 | 1,442, 1,434, 1,434 |
| The backlog cleared in, s | 12.3, 45.3, 7.6 | 10.9, 7.1, 11.7 |
| CPU a report, µs | 12.5, 14.3, 11.3 | 11.5, 11.5, 11.8 |
| Peak memory, MiB | 959, 908, 928 | 958, 956, 919 |
| `wan-backlog`: other vehicles' worst second, ms | 244, 279, 313 | 268, 283, 245 |
| The backlog cleared in, s | 69.9, 76.4, 79.8 | 73.5, 73.8, 75.3 |
| CPU a report, µs | 24.7, 32.1, 24.5 | 26.3, 26.6, 27.0 |
| `wan-loss`: the worst second, ms | 639, 1,065, 860 | 774, 795, 905 |
| CPU a report, µs | 55.0, 52.0, 57.0 | 93.5, 56.1, 56.5 |

The machine's cores waited for their host's for 3,223 s in the older commit's second run, and for 522 s in the newer one's first. In the other four they waited for under a minute.
That may explain the 45.3 s and the 93.5 µs. In the other runs, a report in `wan-backlog` costs about 9% more CPU, and nothing else is beyond the spread of the runs.

## The whole fleet

| `fleet.toml` | `b816d14c` | `3d8e8fe3` |
|---|---|---|
| CPU a report, µs | 16.9, 14.6, 15.1 | 14.7, 15.9, 15.7 |
| Calm p99, ms | 35.8, 27.8, 27.9 | 27.8, 28.8, 28.1 |
| The worst second's p99, ms | 110, 55, 100 | 58, 70, 116 |
