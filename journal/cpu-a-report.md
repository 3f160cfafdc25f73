# Where a report's CPU goes

**Problem.** On `endurance.toml` a report cost 11.3 µs at `e0146a7` and 14.6 at `40f9010`. The aim was to be no worse than the first, and the goal was 6.
The driver also ran 0.4 to 1 s late in `surge.toml` and `triple.toml`.

**We did not reach the aim.** The profile is flat, and what we removed is within the noise of whole runs. This page says where the time is, and what is not worth trying again.

## How it was measured

`perf record` on a shared 32-core VM, with data on a tmpfs. Unless it says otherwise, the load is that of `endurance.toml` from a quarter as many vehicles, for 30 s.
Figures are µs a report, on all servers together. Three things made our first numbers wrong:

- **A run that is starved of CPU looks cheap.** Its vehicles queue, and send two or three reports in a packet. The same build took 7.2 µs so, and 11.8 when it kept up.
- **The first 12 s are dear,** because this VM fetches each page from its host on first use. That is up to 2 µs, and then about 0.2.
- **A tmpfs hides the syncs.** In a small test on the disk, a direct write of 96 kB and its sync took about 170 µs of CPU, and the record of its length about 100 more.
  We counted 90 to 170 writes a second on a server. At 110, that would be 1.1 µs, of which the second sync is 0.4. That is arithmetic, and not a profile.

These runs kept up, and were made in this order. The columns by thread leave out the first 14 s.

| | Whole run | Loop | Flushes | Log | Queries | Scrubbing | Driver's vehicles | Router |
|---|---|---|---|---|---|---|---|---|
| `e0146a7` | 9.4 | 5.9 | 2.2 | 0.45 | 0.36 | 0.26 | 6.5 | 5.4 |
| `1c99a96` | 11.8 | 7.5 | 1.7 | 0.59 | 0.57 | 0 | 6.5 | 4.5 |
| `33cea0c`, before this work | 11.6 | 7.1 | 2.0 | 0.65 | 0.53 | 0 | 7.3 | 5.5 |
| `e0146a7` | 10.7 | 6.3 | 2.2 | 0.48 | 0.42 | 0.23 | 7.0 | 5.6 |
| `1c99a96` | 13.2 | 7.4 | 1.8 | 0.66 | 0.59 | 0 | 7.4 | 5.0 |
| `168355c`, after this work | 12.1 | 7.5 | 1.8 | 0.65 | 0.56 | 0 | 6.7 | 4.7 |
| `e0146a7` | 9.3 | 5.9 | 2.3 | 0.46 | 0.36 | 0.01 | 6.6 | 5.5 |
| `168355c` | 10.8 | 7.2 | 1.8 | 0.64 | 0.55 | 0 | 6.2 | 4.4 |

So we are about 1.2 µs behind `e0146a7` once memory has been touched, all of it on the loop. Other work changed the loop between `33cea0c` and `168355c` too.
Of the loop's 7 µs, the kernel has 2.5, AES-GCM-SIV 0.6, hashes and key derivation 0.5, copies 0.4, the allocator 0.4 and TLS 0.3. No function has more than 0.45.
Compaction adds 0.8 for each report that it compacts, serving the parts to the holders of parity included.

The largest single change since `e0146a7` is the running hash. It was xxHash, at 0.25 µs for seven hashes of each report, and is now SHA-256, at about 0.9.
Acks authenticate it, so it stays. The calm start of `gray.toml` took 45.3 µs at `40f9010` and 50.3 at `38950fb`, run side by side. The log's thread is 1.6 of that rise
and the loop 3.2, spread thinly, with 6% more frames. We had suspected scrubbing, which is 0.1.

## What we changed

| Change | Effect in the profile |
|---|---|
| A flush prefetches its next record while it hashes the last (`7469a1d`) | The flushes' thread took 1.7 to 1.8 µs, from 2.0 |
| A leader's index takes the hash from when the report was judged (`7469a1d`) | 0.13 less in SHA-256, and at first 0.19 more in looking it up |
| Uncommitted sessions are a queue, not a hash map (`38950fb`) | Releasing them went from 0.06 to 0.02. The lookups above were no quicker |
| Those lookups are prefetched (`168355c`) | 0.26 to 0.21, with the parsing. So on a calm server, hashing once saves about nothing |
| The classifier adds to an allowance one packet later (`168355c`) | 0.17 to nothing there, of which 0.08 moved to the replay window |
| A quota's new bucket is not read back (`7469a1d`) | 0.14 to 0.02 there, but much of that wait moved to the next lookup |
| A compressed entry's header has a block of its own (`9676be6`) | Followers decompress once and not twice. Not measured: these payloads do not compress |
| The driver prefetches a batch of vehicles (`73acc4d`) | The functions that had waited for them went from 2.3 µs to about 1.0. Whole runs show less |
| A busy router pads datagrams to one size, and sends with GSO (`cecbe5a`) | 5.5 µs to between 4.4 and 5.0, and 5.1 to 3.3 in a pair of runs that fell behind |
| The driver pads to its longest packet while many are long (`1c99a96`) | Not measured by itself. The kernel had been 31% of its time in a surge |

The router pads only towards servers on its own machine, and a server still receives each datagram by itself. Letting the server take them together (GRO) might save it
a microsecond, but real anycast could never do that, so the gain would be false.

## The driver

One run of each, beside other work, with all two million vehicles. In the backlog of `surge.toml` the driver's lag was 225 ms at p99, and its vehicles peaked at 9.6 of their 16 cores.
In 20 s of `triple.toml` it offered all 1.2 million reports a second on 13.6 cores, beside the servers' 10.8. Its lag was still 466 ms at p99. The worst came in the
first 8 s, while every process was touching new memory, and that run's waits had a p99 of 6 s. So we have not shown that the driver keeps up.

## Tried and dropped

- **Keeping freed memory for a minute** (`057fc58`, undone in `0177245`). Zeroing pages was a tenth of the profile, and we took it for churn. It was their first use.
  Nothing was saved, and peak memory went from 412 to 457 MiB. [An earlier trial](a-smaller-log.md#tried-and-dropped) had found the same.
- **A delay before each write of the log.** We wrote it before noticing that the batch interval already gathers writes.
- **Direct I/O for the record of synced lengths:** 125 and 88 µs a write, against 103 and 176. **For segments:** 0.4 to 0.7 ns a byte against 0.6 to 0.75, which is under 0.1 µs a report.
- **A quicker SHA-256.** A report takes 114 to 119 ns in `sha2`. Padding it ourselves took 105, or about 90 in batches, and we would rather not own part of a hash.
  The multi-buffer `tape-sha256` took 240 to 290 on these uneven lengths.
- **RustCrypto's AES-GCM-SIV,** which allocates nothing: about 500 ns a datagram, where `aws-lc` takes about 300 in the profile.

## What is left

Nothing that keeps the design would reach 6. A batch interval of 25 ms would save [about half a microsecond](the-beat.md#what-came-next) and half of the syncs, and would miss the p99 of 50 ms.
Logging each running hash would save 0.6, and [write more](a-smaller-log.md#tried-and-dropped).
