# Queries in the dark

## The problem

Under [the target](the-target-on-separate-machines.md), 2.2% of queries failed. We had suspected the backlog, changes of leader and dead servers. The run's own record said otherwise.
Answers kept their rate all through the backlog. In one sample, 94% of the failures were refusals for overload, and answers fell by about a fifth for just as long as two sites were dark. That is the share whose holder was dark, and which had to be decoded from parity.
Most of the rest had been sent to a dark server before routes left it.

`workloads/reading-in-the-dark.toml` puts one shard in that state. A third of its leader's CPU went on one function of the erasure code, and each page of 65 kB took 130 kB from other sites to give one report.

## Fewer bytes

| Option | A lookup reads | Why not, or why |
|---|---|---|
| Rebuild a dark holder's parts at once | | It is all of the local history, for an outage of seconds |
| Fetch only the wanted payload | About 5 kB, by arithmetic | No checksum covers it, so parity that was made wrongly would give a wrong answer |
| Pages of 129 reports | About 17 kB | Built, and dropped. A report then cost 12.8 bytes beyond its payload, against a budget of 12, and history took 1.1% more room |
| **A checksum for each 6 kB of a page's payloads** | Under 20 kB with its indexes, which a test holds | Chosen: 0.4% more room, and Parquet's pages and scans are as they were |

These *excerpts* are listed at the end of a row group's index, where 0.1.0 does not look. They wait for group version 2 all the same, since voters that encoded a flush differently would have to make its parity again.
A page that is compressed has none.

## The other changes

| Change | Why |
|---|---|
| The code's factors are kept | The library took two transforms of 65,536 numbers for each range. That was 36% of the leader's samples |
| A short lookup asks for its next two pages with the first, and a search looks ahead from its second segment | A parked vehicle's last three reports are in three segments |
| Up to 1,024 short lookups may be fetching, where it was 256 | All that were sent to a silent holder come back together |
| A holder that has missed five heartbeats is not waited for | Each dark holder cost a timeout of 1 s, one after the other |
| Workers take their next lookup from a shared queue | A scaled-down `reading-archive` refused queries in the workers' queue while each server used about one core. We take that to be the two wake-ups for each lookup. **The gain is not measured** |
| A client may be given fallbacks | It asks another server once its own has answered nothing for half a second. An overloaded server still answers, so that needs no budget |

Workloads have no fallbacks unless they ask, since a cut-off server's late answer would then go unjudged.

## What they gave

Each figure is one run of `reading-in-the-dark`, with 208,294 queries, on a machine whose load was 50 to 140. The first has a release build, and the others development builds. No change was timed by itself.

| | Refused | Unanswered | Bytes between servers, for each report |
|---|---|---|---|
| `84c3f9a6` | 3,401 | 1,371 | 776 |
| Pages of 129, the factors, pages ahead, more slots, heartbeats | 576 | 1,397 | 564 |
| Excerpts in place of short pages, and fallbacks | 2,055 | 0 | 523 |
| All of the changes, two runs | 4,231; 1,421 | 0; 0 | 519; 521 |

Every failure in those was in the first 5 s of the dark. So this workload shows the cost, and the cold start, but not the target's lasting refusals: its history is small enough for the cache to help.
A run with all of the changes was spoiled: its driver fell seconds behind before the fault, and 20,889 queries failed then. In the dark, 30 did.

## What is left

- **The first seconds of the dark still refuse queries,** and these runs do not show that to have improved. In the last one, every lookup that storage refused was shed from the leader's queue for workers, all within one second.
- `reading-tenfold` and `reading-archive` have not been run at full size since.
- When a segment is archived, its lookups go round every peer for the moment in which none has copied its indexes.
