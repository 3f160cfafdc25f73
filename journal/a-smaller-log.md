# A smaller log

**The problem.** Every voter logs every report, so whatever a report costs in the log is paid five times, on disks and between sites. Writing history
less often does not touch that. We measured each server thread's `wchar` and `write_bytes` during `fleet.toml`, and found three costs on top of the payload.

| Cost | Before | After |
|---|---|---|
| The kernel counted 1.39 bytes written for each byte that the log wrote | 8,557 MB for 6,172 | 6,378 for 6,372 |
| A report's record, beside its payload | 21 B | about 10 B |
| A session in a snapshot, at every flush | 57 B | its random fields alone: 25 to 36 B by our count |

## Direct I/O

The page cache holds a file in large folios, and a synced append dirties the whole of the last one again. We did not check how much of that reaches the
device, so part of this saving may be only in the accounting. [An earlier trial](sharing-the-disk.md#tried-and-dropped) had rejected `O_DIRECT` because it saved
no CPU in `fio`, and had not looked at bytes. `raft-engine` does not align its writes, so the file layer under it keeps the last partial block and writes
it again with the next append (`4a4abc4`). A first version left its padding at the end of a file that the engine believed it had closed, which three tests caught.

Our first two runs with it collapsed, with a p99 of 11 and 20 s, and we suspected it. The machine was also running other work at a load average of 60. On a quiet
one the waits were no worse than before:

| 400,000 reports/s for 22 s, three runs each, alternately | `4f738c7` | `95ec31b`, with all of this page |
|---|---|---|
| p99, ms | 47, 37, 36 | 33, 37, 40 |
| CPU, µs a report | 17.2, 12.4, 12.7 | 11.8, 11.4, 12.6 |
| Bytes written a report, with history still kept five times | 2,180 | 2,002 |

The first run of all paid for touching the VM's memory for the first time.

## Compressing an entry at its leader

One report is too short to compress, but an entry holds tens to hundreds. Bytes and nanoseconds are for each report of `content = "track"`, 103 B with its record.

| Codec | 20 reports an entry | 600 reports | ns to compress, at 600 | ns to decompress |
|---|---|---|---|---|
| LZ4 | 56 | 50 | 243 | 52 |
| Zstandard -5 | 60 | 48 | 220 | 87 |
| Zstandard -1 | 46 | 40 | 246 | 83 |
| **Zstandard 1** | **39** | **33** | 267 | 99 |
| Zstandard 3 | 40 | 33 | 346 | 105 |

`raft-engine` can compress with LZ4 by itself, but each of five replicas would do the work, and the network would gain nothing. A dictionary would help the
smallest entries, and would be state that every replica must agree on. At the full size an entry has about 20 reports, which is enough without one.

The workloads' random payloads shrink by 7%, because their headers are mostly zeros. Real encrypted payloads would not, so we do not take it: an entry that
saves less than an eighth is sent as it is, and the next 63 are not tried.

A review found that replication's bounds now counted compressed bytes, so that zero-padded payloads could make a follower apply 800 MB in one turn. A frame is now
padded to a sixth of its entry.

## Tried and dropped

- **Logging the running hash,** so that only the leader computes SHA-256. It is 16 incompressible bytes in five logs: 0.7 more bytes written for each byte of payload.
- **Merging a flush by ranges of sessions,** so that each range stays in the cache, in place of a heap over all entries. With cold entries it took 275 ns a report against 240,
  and was no better with small entries. That makes four designs of this merge that cost about the same.
- Link-time optimisation was turned on in `9bf6894` and is still on, but has not been measured by itself.
- **Telling the allocator never to return memory** (`MIMALLOC_PURGE_DELAY=-1`): 12.1, 11.9 and 12.8 µs against 11.8, 11.4 and 12.6.
