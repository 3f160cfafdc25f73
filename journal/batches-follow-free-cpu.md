# The batch interval follows the CPU that is free

## The problem

The interval went by load: 67 ms from 100 reports a second, and 11 ms from 6,000. So a quiet group's p99 was 141 ms and a busy one's 84, against a floor of 57.
That is backwards. The quiet server has the CPU to spare, and the one that runs out is the one that should save.

## The rule

One reading says whether the loop is short of CPU (`overload/cpu.rs`). It is short once it runs or waits for a core for three quarters of the time, or waits for a quarter. It stays so until those are a half and an eighth.
A server that is not short batches 90 times a second. One that is short, or whose network is congested, goes by the old table, whose last row is now 30 a second.

## What it gains and costs

| In simulation, with a radio of 40 to 60 ms | Short of CPU, as all were before | With CPU free |
|---|---|---|
| p99 at 1,000 reports a second for each server | 117 ms | 67 ms |
| Turns, frames and syncs a report, at 200 a second | 2.2, 2.2, 0.48 | 2.5, 4.2, 1.1 |
| An idle server's, each second | 59, 55, 1.3 | The same |

An earlier spike of the same interval gave 84 ms on real processes, for 0.10 of a core in place of 0.05. We did not measure that workload again, since our machine had twice as many threads as cores.
In drills on five servers, leaders went from 90 entries a second to 30 within seconds of waiting for cores, and back afterwards.

## What lost

- **The short interval at any load.** At 50 reports a second for each server, turns doubled, frames rose from 3.3 to 8.2 a report, and syncs from 0.40 to 3.7. Nearly every report then has an entry to itself.
  It also shifted every small simulation, and five of the first 336 failed. So below 100 reports a second nothing has changed, and a report may still wait 100 ms for its proposal.
- **Steps between 90 and 30.** Each rate of forwarding must be a multiple of the lower ones, or servers fall out of step. We did not try 45 with 15.
- **2 ms.** The spike gained 10 ms more, for 0.23 of a core.
