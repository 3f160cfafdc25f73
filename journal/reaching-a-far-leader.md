# How a receiver reaches a far leader

**Problem.** In calm a server talks to about twenty peers: its site's leaders, and those it shares shards with. A flap sends it
vehicles whose leaders may be any of the other 479, all in the same second. The way there must either be open already, or need no opening.

| | Warm connections | Datagrams |
|---|---|---|
| What | Mutual TLS to every member, dialled one a second from the start ([peer-connections.md](peer-connections.md)) | A frame of up to 1,408 bytes, for a peer that shares no log with us, goes as one UDP datagram. Larger ones dial on demand |
| Keys | TLS 1.3 | AES-256-GCM under a key derived from the group's secret, both ids and a salt drawn at each start; a counter as nonce; a replay window |
| Where | `daemon/src/mesh` | Commit `fedc3ea`, with `tuning.far_datagrams = true`. Since removed |

**The first trial showed little.** Warm connections and datagrams gave a worst second's p99 of 221 and 224 ms, and the same CPU. But thirty servers
are fully connected within 15 s, so it never met a cold connection, which is where datagrams should win: by two round trips and a TLS handshake.
Switching warming off was not enough either. A starting server asks fifteen others the time, and that alone connected a cold site's server to 17 to 29 of its 29 peers.

**The second trial made them cold.** It ran `workloads/regions/flap.toml` on 30 one-core machines in two regions 70 ms apart, with 1,500-byte packets:
25,000 reports/s, and 30% of sessions moved to the two cold sites within 1 s under a spray. One binary served for all, `fedc3ea` with a switch that skips
`Mesh::warm`. Except in the warm run, `ss -K` closed every idle connection 8 s before the flap. Each run had a fresh group, and cold and datagram runs alternated.

| | Warm connections | Cold connections | Datagrams |
|---|---|---|---|
| Peers that a cold site's server was connected to, 1 s before the flap | 29 | 6 or 7 | 4 |
| And 5 s into it | 29 | 26 or 27 | 7 to 15 |
| p99 of the flap's first second, ms | 223 | 231, 225, 223 | 221, 222, 246 |
| Longest wait in that second, ms | 245 | 381, 385, 385 | 374, 367, 396 |
| Worst second's p99, ms | 233 | 231, 227, 223 | 232, 230, 251 |
| Seconds of the flap's 20 with a wait over 300 ms | 0 | 2, 2, 1 | 16, 17, 15 |
| Vehicles' handshakes | 0 | 0, 0, 0 | 0, 0, 0 |
| Server CPU a report, µs | 58.2 | 58.8, 60.1, 63.3 | 57.9, 59.8, 59.5 |
| IP packets a server sent each second, in the flap | 1,853 | 1,850, 1,853, 1,855 | 1,794 each time |

**A cold connection costs 140 ms, once.** That is its two round trips. It falls on too few reports to move even the first second's p99, and the aim is 1 s.

**Datagrams did not avoid it.** A batch that outgrows one datagram still dials, as the second row shows. So we take their long waits to be the same 140 ms,
spread over the whole flap as one pair of servers after another first has a large batch, though we did not trace single reports. Splitting frames would
cure that, and is the start of a second transport. They saved 3% of the packets and no CPU that we could tell from noise: an ask and its tell already carry
each other's TCP acknowledgement.

**We kept the connections, and keep them warm.** Even cold they were no slower. Datagrams are a second way to send, with a cipher construction of our own that is
weaker than TLS in three ways. Whoever has the group's secret, which a stolen server does, can pose as any server. There is no forward
secrecy. And a receiver that restarts forgets its replay window.

**What the trial does not show.** Each cold server opened about 20 connections. At 480 servers it would open nearly 400 in the same second, with the curve work on
its loop, and that is the reason to go on warming. We have run the flap at that size [only warm](the-full-size.md). One more cold run is left out above:
its drivers were not ready by time 0.
