# The baseline

The tag `baseline` is `0528ef5`, from before the work on speed. These are its runs of the unmodified `fleet.toml`. Each passed, with all 23,997,387
reports acknowledged.

| Machine | Wait p50 / p99, ms | Worst second's p99, ms | Query p99, ms | CPU µs a report | Peak MiB | Driver's lag p99, ms |
|---|---|---|---|---|---|---|
| 32 cores at a load average of 110 to 140 | 2,748 / 27,083 | 39,846 | 949 | 25.5 | 570 | 2,130 |
| A quiet 32-core VM | 19 / 1,760 | 4,325 | 109 | 26.3 | 400 | 3 |
| The same | 35 / 2,994 | 6,947 | 126 | 27.7 | 397 | 69 |
| The same | 31 / 3,559 | 8,192 | 141 | 27.1 | 438 | 162 |

The first run says little about waits, since the driver itself was two seconds late. Its CPU was within a tenth of the quiet runs'. So a busy machine
will do for a rough cost, and waits need a quiet one.

The quiet runs alternated with `b618698`: see [the comparison](the-first-version-measured.md#the-whole-fleet), and [the beat](the-beat.md) for what changed.
