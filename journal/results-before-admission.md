# Results before admission was finished

These were the published figures from `2d5c744` to `168c1ce`, while overload was being redesigned. "Now" means the commit that each table names.
[The performance page](../docs/performance.md) has later ones.

## The whole fleet

Each is one run, and was not alternated with the older code. Bytes are for each byte of payload, once every report has been compacted.

| | Aim | `e0146a7` | Now | |
|---|---|---|---|---|
| **`endurance.toml`**, at `2d5c744` | | | | |
| Bytes written | 10; the goal is 6 | 15.8 | 9.83 | Met |
| Bytes kept, all copies | 3.3; the goal is 1.8 | 5.3 | 1.79 | Met |
| p99, and the worst second's | 50 ms, 250 ms | 75, 303 | 37, 103 | Met |
| Query p99 | 50 ms | | 30 | Met |
| Peak memory of a server | 1 GiB | | 688 MiB | Met |
| CPU a report | 11.3 µs | 11.3 | 14.2 | **Missed** |
| **`double.toml`**, 800,000 tracks a second, at `9b8a0e5` | | | | |
| p99, and the worst second's | 250 ms | 16 s, with random payloads | 80, 210 | Met |
| Bytes written, and kept | 1.5 kept | | 3.62, 0.36 | Met |
| Query p99 | 50 ms | | 55 | **Missed** |
| **`fleet.toml` at three times the rate**, on a tmpfs, at `2d5c744` | | | | |
| p99 | 100 ms | 418 ms | 24 s | **Missed, and far worse than before** |
| Peak memory of a server | 1 GiB | | 1,031 MiB | **Missed** |
| **`surge.toml`**, at `23c1e1f` | | | | |
| 12 million backlogged reports cleared | 15 s | 26 to 46 | 11.1 | Met |
| Other vehicles' worst second meanwhile | 1 s | up to 19 | 6.6 | **Missed** |
| Peak memory of a server | 1 GiB | | 1,095 MiB | **Missed** |

A second run at three times the rate, for 25 s at `23c1e1f`, **failed**: reports were still queued 10 s after the end. No server was ejected as slow. In that run the driver itself
was 1.9 s behind at its p99, and in the surge 0.4 s, so the machine was short of CPU as well.

The first three pairs below say that it has since become dearer, and the last three that it has not. These are 30 s of `fleet.toml`, timed alternately. In some runs the machine's host was short of CPU, so each gives how long its cores waited.

| Runs of `40f9010`, then of | p99, ms | CPU a report, µs | Cores waited, s |
|---|---|---|---|
| `ddca8c0` | 53, then **17,760** | 18.0, then 29.6 | 4, then 30 |
| | 57, then 123 | 14.5, then 22.1 | 5, then 39 |
| | 31, then 38 | 11.3, then 13.3 | 0.5, then 0.9 |
| `37697d4` | 42, then 40 | 15.0, then 13.6 | 2, then 58 |
| | 36, then 36 | 12.5, then 13.2 | 7, then 18 |
| | 37, then 35 | 12.9, then 12.6 | 20, then 1 |

In the first pair a queue built up in the ninth second, and stood until the end. We have since reproduced a queue like it. [The router kept it standing](admission.md#the-collapse-of-fleettoml-and-the-dip-in-tripletoml), and has been changed.

The journal has the designs that lost: [writing less](writing-less.md), and [a smaller log](a-smaller-log.md).

## Overload and blackouts

Each row is from one pair of runs on a tmpfs, so no range is known. Every run kept every promise. The journal has [reads](reads-that-collapse.md),
[admission](admission.md) and [blackouts](blackouts.md).

| | Aim | `40f9010` | `168c1ce` | |
|---|---|---|---|---|
| `reading.toml`: queries failed, of 400,337 | 0.1% | 197,795 | 0 | Met |
| Their p99 | 200 ms | 5 s | 118 ms | Met |
| `blackout.toml`: the worst second's p99 after a crash of every server | 4 s | 19.9 s | 2.5 s | Met |
| After a loss of power | 6 s | 17.7 s | 2.6 s | Met |
| Handshakes | | 1,003,277 | 0 | |
| `hotspot.toml`: datagrams a report | 2 | 3.24 | 1.45 | Met |
| The queue is gone at | 45 s | 83 s | 73 s | **Missed** |
| Acks a second during the surge itself | | 326,000 | 264,000 | **Worse** |
| `gray.toml`: the worst second's p99 | 1.5 s | 1,425 ms | 1,376 ms | Met |
| CPU a report | No more | 44.5 µs | 49.2 µs | **Worse** |

At ten times the queries of `reading.toml`, on a busy machine, most queries failed and reports waited for a minute.
