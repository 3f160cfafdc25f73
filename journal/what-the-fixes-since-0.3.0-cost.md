# What the fixes since 0.3.0 cost

The fixes for losses and wrong answers touch the path of a report, so `fleet.toml` ran for 40 s without offload, alternately, on a 32-core virtual machine that ran nothing else. Every check held in each run.

| | c0e8f559 | a8e06f76 |
|---|---|---|
| CPU a report, µs | 24.2, 20.3, 20.1 | 22.5, 21.6, 22.6 |
| p99, ms | 2,568, 191, 76 | 218, 152, 599 |
| The worst second's p99, ms | 5,112, 397, 120 | 532, 453, 991 |
| Bytes between servers, for a report | 631, 628, 627 | 628, 628, 628 |
| Seconds that the cores waited for their host | 73, 37, 48 | 81, 89, 185 |

The ratio of the medians of CPU is 1.1, which is within the old build's own range. The host was short of cores, and more so in the new build's runs.
So this neither shows a cost nor rules out one of a tenth. Time it again on a quiet host before any speed work is measured.
