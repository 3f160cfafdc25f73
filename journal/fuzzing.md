# Fuzzing

`testing/fuzz/run` builds one libFuzzer program on stable Rust and runs each of its targets, with overflow checks and debug assertions
on. Seeds are made at each run by the code that writes each format, so they do not go stale. `.ci/run` gives each target two seconds.

## What it found

One bug, at the 164th input to `write-ahead-log`. A `raft-engine` file's header says how its writes are aligned, and no checksum
covers that. At the first unreadable batch the engine allocates up to the next alignment, so a flipped high bit aborted the server
at every start. Storage's own test flips every byte of a log and had missed it, because a log that was closed cleanly has no
unreadable tail, and one left by a crash does.

The field is now read as zero. The first two fixes masked it in every file, and two of storage's tests failed at once: when the
engine rewrites a damaged header it uses its version 1, which is shorter, so the mask fell on the first batch.

## The count

After that fix, 128,607,889 inputs ran with no panic or failed assertion, in about 18 minutes on four cores of a busy machine.
Most of them went to the cheapest parsers. The targets that open a whole `Storage` had only tens of thousands, and deserve a longer run.

| Target | Input | Inputs | Edges |
|---|---|--:|--:|
| `datagram` | Any datagram, at either end | 11,472,231 | 73 |
| `packet-body` | A packet's text, under a true tag | 9,519,285 | 107 |
| `ack-body` | An ack's text, under a true tag | 9,505,880 | 105 |
| `datagram-to-group` | Any datagram, to five live servers. The replies may be no longer | 102,683 | 3,131 |
| `packet-to-group` | A packet's text under a true tag, likewise | 148,497 | 2,912 |
| `replies-to-vehicle` | A script of datagrams, welcomes, sealed acks and waits, to a `Vehicle` | 286,218 | 882 |
| `proxy` | PROXY headers and probes, which must also survive re-encoding | 10,796,162 | 64 |
| `mesh-framing` | A peer's stream, which must give the same frames however it is split | 4,833,177 | 59 |
| `frame` | A frame to a live server from a removed peer: all is decoded, and nothing obeyed | 17,859,396 | 2,383 |
| `forwarded` | The batch of packets inside a frame | 17,609,575 | 122 |
| `replication` | Replication messages, which must also survive re-encoding | 20,990,492 | 592 |
| `log-entry` | A shard's log entry | 16,113,360 | 173 |
| `checkpoint` | A shard's state, and the control group's | 1,813,872 | 877 |
| `copy-request` | A peer's side of a copy, to a real `Storage` | 1,558,778 | 954 |
| `copy-reply` | The source's side of a fetch, which must never take the server out | 18,900 | 2,718 |
| `sealed-files` | The directory and checkpoint files, under true checksums and not | 11,765 | 2,415 |
| `write-ahead-log` | A damaged log file | 45,543 | 2,351 |
| `outbox` | A vehicle's outbox, under true checksums and not | 549,182 | 988 |
| `damaged-segment` | A damaged segment: no wrong report is read, and a scrub finds every change | 279,162 | 936 |
| `segment-index` | A segment's header and indexes, under true checksums | 348,288 | 1,254 |
| `router-control` | Commands, obeyed by a router's table | 997,505 | 2,072 |
| `config` | The server's, the router's and the plan | 333,084 | 1,718 |
| `json` | Credentials, the founding file, and the bodies of `add` and `rekey --fresh` | 1,946,719 | 2,158 |
| `workload` | Workload files | 1,316,164 | 2,215 |
| `record` | A drill's notes and stream, under true checksums | 151,971 | 2,075 |

Not fuzzed: TLS and HTTP, which are `rustls`'s and `hyper`'s; what lies under true checksums in Parquet pages and in
`raft-engine`'s batches; the fixed-size text inside a hello or a welcome; and what a member's well-formed lies do once they are
decoded ([threat model](../docs/threat-model.md)).

## Choices

- **Plain `cargo`, not `cargo fuzz`.** It adds only compiler flags here, and would be one more thing to install.
- **Only our crates, `postcard` and `raft-engine` are instrumented.** That took the counters, which libFuzzer scans after every
  input, from 210,000 to 141,000. The cheapest targets had run 35,000 inputs a second, and then ran 50,000 to 80,000, but
  the machine's load varied too.
