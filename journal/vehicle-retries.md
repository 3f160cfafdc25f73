# Getting a backlog over a lossy link

A shard saves only the next report, and holds what arrives early for 100 ms. That is no longer than a vehicle's round trip, so by the
time that the vehicle hears of a gap, all that followed it is gone, and it must go back. The first version did just that, with a
window that doubled each round trip and halved on a loss. It passed its test at 3% loss. Measuring further showed a cliff.

The rig is that of `crates/protocol/vehicle/tests/protocol`: the real vehicle and context, a virtual clock, and a round trip of 100 to 140 ms.
Cells give the time to upload 5,000 reports (the middle of 6 seeds), and bytes sent over bytes of reports.

| Reports, loss each way, held 200 ms | Go back, 64 in flight | Never shrink on a gap | Twins, 64 | **Twins, 96** | Twins, 128 |
|---|---|---|---|---|---|
| 120 B, none | 1.6 s, 1.06 | 1.6 s, 1.06 | 1.6 s, 1.06 | 1.2 s, 1.06 | 1.7 s, 2.06 |
| 120 B, 1% | 3.2 s, 1.8 | 2.6 s, 1.6 | 2.9 s, 2.1 | 2.2 s, 2.2 | 2.2 s, 3.0 |
| 120 B, 5%, 2% | 11.1 s, 3.0 | 8.2 s, 5.8 | 3.2 s, 2.5 | 2.8 s, 3.1 | 2.6 s, 3.7 |
| 120 B, 10%, 5% | 25.5 s, 3.1 | 18.2 s, 10.5 | 5.0 s, 3.3 | 4.7 s, 4.4 | 4.6 s, 4.9 |
| 120 B, 20%, 5% | 52.2 s, 3.3 | 36.0 s, 19.2 | 9.7 s, 5.0 | 9.9 s, 5.7 | 9.5 s, 5.9 |
| 600 B, none | 9.8 s, 1.08 | 9.8 s, 1.08 | 9.8 s, 1.08 | 6.7 s, 1.08 | 5.3 s, 1.27 |
| 600 B, 3%, 1% | 56.0 s, 3.0 | 46.1 s, 4.6 | 22.4 s, 2.5 | 17.8 s, 3.1 | 16.5 s, 3.8 |
| p99 wait making 100 a second of 600 B, 5%, 2% | 89 s | 49 s | 492 ms | 443 ms | 443 ms |

**Twins**: after a gap, the next 200 packets of a backlog are each sent twice. Both copies count against the window, so the load
offered to a struggling group does not rise. The rig's losses are independent; a link that loses in bursts will gain less.

128 in flight looked best until the rig was given the shard's real limit of 64 held packets. Jitter alone then overflowed it, and a
clean link carried everything twice.

Still short: 5,000 reports too large to share a packet take 15 s at 1% loss. Resending only what is missing should do better, but
needs a shard that holds packets for seconds and names its gaps. That was only reasoned about. So was carrying unacknowledged
reports again in each new packet: it costs bytes on every overlap and helps only on a loss.

## When to renumber

A position that does not match is either a late ack or a rolled-back vehicle, and packets with the old numbers may still be on their
way. So only the ack that opens a generation may renumber, and a mismatch at any other time causes a handshake. That costs each
handshake one more round trip. Reports that were never sent are left out of the match: otherwise a vehicle on an old disk that said
"parked" again would take the saved "parked" for its own, and erase it.

## What the tests missed

- Reading the server's replies beside the vehicle showed two faults that the tests had not. A report acknowledged just after a period's
  end drew a request for a grant that the vehicle already held. A rekey forced in a period's last second lost to the grant held for
  the next period, and cost a handshake. Each now has a test that failed first.
- Of twelve bugs planted in the vehicle, nine were caught. The other three were all about replies under the *previous* key: taking
  one for the opening ack, obeying its Superseded, and handshaking on its hint. The test meant for the last never drew a hint. All
  twelve are caught now.
