# Bug 4003: links that narrowed amid a backlog kept shards stalled

Status: fixed from group version 5. Reports still wait once, for what was under way. A tester of the system's limits found it.

Five sites' links fell to 2 Mbit/s while backlogs were being saved. The load that was left needed a third of that. But in four runs of 180 s, 753 to 3,805 of 35,800 reports were acknowledged, and terms rose 207 to 343 times.

**Cause.** An entry is never divided, and heartbeats wait behind it on the one connection to each peer. Its four copies took longer than a follower waits, and longer than the second after which a leader stands down.
The longest log won the election, and had to send the same entry again. Meanwhile receivers took the silence for a dead leader, and sent vehicles' retries to other replicas, which passed them back. Those filled the links too.

**Fix.** The mesh tells the server when a read ends in the middle of a frame. A neighbour is *held up* once that has gone on for a tick with no prompt latency probe, so nothing changes on a wide link.

- A follower then counts its leader's silence by the leader's own clock, as far as its frames have been read. So a server that no longer leads, and only has much to send, is still missed. Voters wait likewise for a new leader's first frame.
- It waits only if another site has lately been held up too, or nothing of this term has committed. Otherwise only the leader's link may be narrow, and an election is the quicker cure.
- It sends `StillReceiving` once a tick. A leader does not stand down while a quorum is live or held up, and does not send an entry again that is still on its way. No round is answered by any of this, so there is no lease and no read.
- A replica's own requests keep to a leader that is held up.
- Part of a TLS record also keeps a connection from being cut as silent.

| In the simulation, on five seeds: 8,000 reports at once, and links of three times the need | Elections in 90 s | The worst wait |
|---|---|---|
| Before | 70 to 104 | Three seeds had no ack at all |
| Waiting for bytes that arrive | 0 | 23 to 77 s |
| And requests that keep to their leader | 0 | 12 to 24 s |
| Only one site's link is narrow, before and after | 1 and 1 | 2.6 to 3.4 s, and 2.6 to 3.2 s |

The tester's script ran on a debug build and a crowded machine, with backlogs of only 14,000 to 29,000 reports a second. It asks that at most 20 s have waits over 2 s.

| Run | Acks, of 35,800 | Rises of terms | Seconds with such waits |
|---|---|---|---|
| Waiting for bytes alone | 36,009 | 3 | 71 |
| The whole fix, twice | 35,993; 35,979 | 0; 6 | 4; 27 |

So that script can still fail. In the first run 21 MB of entries went to links that carry 12 MB in 10 s, and nothing takes bytes back from a socket. A bound on the bytes under way would shorten that, but lower the rate on a long link.

**What else was considered.** A second connection for heartbeats would double the frames, and catching up is timed by heartbeats that follow its entries. Frames in interleaved pieces need a new format, and would still wait behind all that the kernel had taken. Neither was built.

**Cost.** A leader that is paused while it is held up is missed only once its socket has drained. A new leader whose link alone is narrow is waited for until its first entries have crossed.
Before version 5 followers wait, but cannot tell their leader, so it still stands down and the stall can remain.

**Tests.** `Fault::SqueezeSite` shares a link between connections packet by packet, and one storm in ten ends with it. In `simulation/tests/long_frames.rs`, two tests fail if parts of frames are not reported, and two hold failover to its speed.
`replication/tests/interleavings/long_frames.rs` holds the lease and reads, and the mesh has `a_frame_that_trickles_in_is_reported_and_keeps_its_connection`.
