# A shard of five years

## The problem

A shard of the full fleet has 18,000 segments and 576,000 flushes after five years. Each change to one replica's pieces had it send its whole
inventory, and had the leader plan every segment again. Each flush encoded the whole manifest and timeline on the loop, where acks wait.

```text
cargo test --release -p wrenfield-server five_years -- --ignored --nocapture
```

That builds such a shard in memory and times the real functions, taking the middle of 21 tries. It runs no server. The ranges are of two runs on a
machine with a load average near 100. *Before* is the same benchmark, adapted to `38ad3cb`, and *after* is `1e58907`. With an archive, ten segments are local.

| On the loop | No archive: before | After | Archive: before | After |
|---|---|---|---|---|
| A new piece: garbage, inventory and plan | 15 to 18 ms | 62 to 69 µs | 27 to 31 µs | 4 to 6 µs |
| The inventory that tells of it | 394,990 B | 44 B | 240 B | 46 B |
| The same work, for each piece of a rebuild | 65 to 66 ms | 0.4 to 0.7 ms | 30 to 33 µs | 4 to 6 µs |
| The longest turn of planning it all again | 10 to 12 ms | 0.6 ms | 28 to 30 µs | 4 to 5 µs |
| A flush's checkpoint | 7 ms | 1 to 2 µs | 7 to 9 ms | 1 to 2 µs |
| A change to the manifest | 67 to 99 µs | 1 µs | 59 to 68 µs | 1 to 2 µs |
| The manifest's totals for `status` | 20 to 24 µs | 0.4 µs | 44 to 52 µs | 0.3 to 0.5 µs |
| Looking for a compaction, each tick | 36 to 37 µs | 0.3 µs | 29 to 32 µs | 0.3 µs |
| The state in a checkpoint | 4.6 MB | 1.4 MB | 5.2 MB | 1.9 MB |

The whole plan costs more than it did, 19 to 25 ms in all, since it now searches trees and chunks. It is spread over 18 turns.

## What we chose

- **An inventory has the changes since the version that the leader acknowledged,** and names that version. A leader whose copy is older drops it and
  asks for the whole list, so a wrong acknowledgement costs a resend and nothing more (`c25e497`).
- **The plan is kept in blocks of flushes,** and only those that a change touches are planned again. At first a block was 4,096 flushes, so no
  simulation ever had two. Blocks now grow with the shard (`2397859`).
- **The timeline keeps one end for each old segment.** Joining at compaction would be simpler, but would let the reports of a quiet shard expire two days
  late. So the last 8,192 flushes stay exact.
- **The manifest and the timeline are lists of shared chunks,** each with a summary. The flush's worker encodes them. `imbl` has such a list without
  the summaries, and we did not try it. We expected a copy of the manifest to take a millisecond. It took under a tenth of one, so this was the smallest gain.

Before the summaries, the answer to "is a compaction due?" was cached until the manifest changed. Review found that `wrenfield compact` on an idle shard
changes the manifest by another path, and would have waited for the next flush. The cache never reached the main branch.

## How we know that it is right

`shard/history/age.rs` compares every plan with one made afresh, and the leader's copy of a list with the truth while messages are lost, repeated and late,
leaders change and replicas restart. It catches a leader that accepts changes from three versions ahead. Once, 80 storms ran with chunks of 3, four exact
flushes, four segments a turn, and every plan compared with a whole one. All passed.

One of 620 storms found an older bug. A server whose directory was damaged held a child's replica unlisted, and dropped the news that the scrub had set one of
its pieces aside. It then claimed that piece, and `status` said that any two disks could be lost. A scripted test now covers it.

## What still grows

| What | When | At five years |
|---|---|---|
| Making a whole inventory | For each new leader, without an archive | 2 to 9 ms, and 395 kB |
| Decoding it | Likewise, on the leader, five times | 1 to 3 ms |
| Decoding a checkpoint's state | At a start, and three times after a fetch | 3 to 4 ms |
| Looking through every piece for garbage | At a start, and when the shard's target changes | Not measured |
| A closed or idle shard's segments | Its probes end an empty flush each hour | By arithmetic, 1,370 segments |

Sending a whole inventory in pages would bound the first two, but several round trips could outlast the 2.5 s for which a new leader waits.
