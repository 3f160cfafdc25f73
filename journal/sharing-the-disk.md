# Keeping everything else out of the log's way

**Problem.** Acks wait on the log alone, but cuts, checkpoints and merges write more than it does. In `fleet.toml` all 15 servers share one disk, and the p99 was 88, 248 and
432 ms in three runs. We had guessed that merges were the cause and made them give way, which did not help. So we sampled the disk each second beside every slow sync.

The log needs 275 MB/s, and cuts with their checkpoints 310. We saw 500 to 1,300, and two things that we had not known of:

- **Every 20 s the log's engine copied a quiet shard's entries forward.** To find them it read every batch that held one. It then deleted the files that it had no room to reuse, up to
  2 GB in three seconds, and filled new ones with zeros.
- **The VM's disk is not steady.** It takes 1,700 MB/s and more, but at times only about 420, for 10 to 35 s. That is less than the workload needs. We take it to be a write cache on
  the host filling up, and cannot see that from inside.

Each row is every run that we made of that variant on a quiet VM. *Slowed* means that the disk fell to that rate during the run.

| | Run, s | Slowed | p99, ms |
|---|---|---|---|
| A log of 192 MiB, cuts at 64 MB/s, `98795b3` | 30 | no | 68 |
| A log of 768 MiB, so that nothing lingers; cuts paced by need, `34cdcd5` | 60, 30, 30, 30 | yes, not sampled, yes, no | 1,598, 600, 436, 33 |
| and cuts slow down as syncs do, `e08f234` | 60, 60 | yes, not sampled | 187, 348 |
| The same with 192 MiB | 60 | no | 35 |
| Cuts go on yielding until the server's memory is short, 768 MiB | 60, 60 | for 35 s, for 10 s | 3,846, 141 |
| The same with 192 MiB, on a host short of CPU | 60, 60 | no, no | 106, 44 |
| **192 MiB, and a quiet shard is cut before it lingers, `1715188`** | 60, 60 | no, not sampled | **34, 33** |

[The first version's figures](the-first-version-measured.md) has the later runs of the last: 74, 33 and 33. So it makes a slow spell rarer or milder, and does not rule it out.

## What we kept

- **A short log, and early cuts.** The long log was our first cure for the copying, and it was a mistake: seven of its eight runs stalled. A short one overwrites the same few
  blocks, which a cache absorbs. So a leader now asks for a cut once its server has applied six cuts' worth since that shard's last.
- **A cut goes three times as fast as it filled**, and no faster. At a fixed 64 MB/s, three shards cutting together asked for 960.
- **Then slower, by the length of the log's last sync.** Each file also waits for one piece to be written before it sends the next. Without that, a slow disk's queue filled with
  cuts and syncs took a second. With it they take 60 to 300 ms, and a slow spell of 10 s gives seconds of 100 to 300 ms where it had given 1,000 to 3,700.
- **Memory is the slack, and is bounded for the server as a whole.** With 7 cuts unwritten it refuses backlogs, and with 14 everything. A bound for each shard made the busiest hurry
  after 4 s while the others had room to spare. `surge.toml`'s worst second was then 11.4 s. With one bound that backlogs could fill it was 1.5 s, and 9.6 on a shared machine. With half kept for fresh reports it was 1.8.
- **Merges stop** while syncs are slow or a cut is behind, and delete their inputs one at a time.
- **No zeros ahead of large writes.** They save a sync one write of metadata, and doubled the bytes.

A slow spell that outlasts the memory, about 15 s at this load, still ends in refusals. No pacing can get 585 MB/s through 420.

## Tried and dropped

`O_DIRECT` for the log, in `fio` with 15 writers of 200 kB and a sync each: 378 and 439 µs of CPU a write, against 405 and 421 through the page cache. The cost is in each trip to the device, not in the copy.

Merging once and not twice would write a quarter less in the long run. It would also put every merge beyond the end of a 60 s benchmark, and leave a query four times as many recent segments. We only reasoned about it.
