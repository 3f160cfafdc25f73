# How a receiver reaches a far leader

**Problem.** In calm a server talks to about twenty peers: its site's leaders, and those it shares shards with. A flap sends it
vehicles whose leaders may be any of the other 479, all in the same second. The way there must either be open already, or need no opening.

| | Warm connections | Datagrams |
|---|---|---|
| What | Mutual TLS to every member, dialled one a second from the start ([peer-connections.md](peer-connections.md)) | A frame of up to 1,408 bytes, for a peer that shares no log with us, goes as one UDP datagram. Larger ones dial on demand |
| Keys | TLS 1.3 | AES-256-GCM under a key derived from the group's secret, both ids and a salt drawn at each start; a counter as nonce; a replay window |
| Where | `daemon/src/mesh` | Commit `fedc3ea`, with `tuning.far_datagrams = true`. Since removed |

**Measured** with `workloads/regions/flap.toml`: 30 one-core machines in two regions 70 ms apart, 1,500-byte packets, 25,000 reports/s,
and 30% of sessions moved to the two cold sites within 1 s under a spray. One binary, one run of each.

| | Warm connections | Datagrams |
|---|---|---|
| Worst second's p99, ms | 221 | 224 |
| Longest wait from the flap on, ms | 272 | 377 |
| Seconds of the flap's 20 with a wait over 300 ms | 0 | 18 |
| Handshakes | 0 | 0 |
| Server CPU a report, µs | 35.3 | 35.5 |
| IP packets a server sent each second, in the flap | 1,867 | 1,806 |
| Peak memory, MiB | 57 | 57 |

We expected datagrams to save TCP's acknowledgements and so some CPU. They saved 3% of the packets and no CPU: an ask and its tell
already carry each other's acknowledgement. Their longer waits look like vehicles' retries (250 ms) after a lost frame, where
TCP would have sent it again sooner, but we did not trace them.

**We kept the connections.** They were no slower, and datagrams are a second way to send, with a cipher construction of our own that is
weaker than TLS in three ways. Whoever has the group's secret, which a stolen server does, can pose as any server. There is no forward
secrecy. And a receiver that restarts forgets its replay window.

**What the trial does not show.** Thirty servers are fully connected within 15 s, so it never met a cold connection, which is where
datagrams should win: by two round trips and a TLS handshake, on a server's first ask to each leader. At 480 that is a server's first
four to eight minutes.
