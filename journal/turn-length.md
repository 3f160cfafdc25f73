# The loop works in turns

**Problem.** Before building we measured a UDP echo at 2-3 µs a packet in batches, and 20-24 µs when the thread slept between
packets. So wake-ups and system calls, not cryptography, would decide the CPU per report.

**Choice.** One thread owns the server, the UDP socket and every peer connection. A turn reads all that is ready, then makes one
log batch, one write a peer and `sendmmsg` for the acks. Turns start at least `turn_ms` apart, unless input is backing up. An async
task per connection was only reasoned about, and dropped: each frame would cross a thread and wake it.

**What the turn's length buys.** `wrenfield up --sites 5 --servers-per-site 3 --vehicles 12500`: 833 reports/s a server, which is
one server's share of the full fleet. Means of the 15 servers over 6 s, one run each. The machine was shared and busy (load average
37 to 77 on 32 cores), so trust the ratios and the counts more than the percentages.

| `turn_ms` | Loop, % of a core | Loop wake-ups/s | Log thread, % | Wait p50 / p99, ms |
|---|---|---|---|---|
| 0 (no pacing) | 45.4 | 2,720 | 17.3 | 3 / 8 |
| 2 | 22.1 | 467 | 13.2 | 9 / 13 |
| 5 | 13.6 | 190 | 7.1 | 21 / 33 |
| 10 | 8.5 | 98 | 4.1 | 39 / 56 |

A report waits about four turns. Between 2 and 10 ms, each doubling saves about a third of the CPU. The default of 2 ms favours the
wait; at this load it is far from the cheapest.

**A wrong guess.** We expected a turn with two reports in it to cost tens of microseconds. It cost about 470. The profile is flat:
half is the kernel, writing to peers is 21% (loopback does the receiver's TCP work in the sender's call), and no function of ours is
over 4%. Cost follows turns times peers written to, so the way down is fewer turns, not faster code.

**One wake-up a turn.** To wait for input and then sleep out the turn takes two wake-ups when busy; to sleep and then wait takes two
when quiet. The pacer guesses from the last turn, and the table shows one a turn.

**Idle** in the same group: 98 wake-ups/s, 1.65% of a core, 13 MiB. That misses the aim of 1%. The loop's own timers ride on the
server's ten ticks a second; we take the other wake-ups to be peers' heartbeats and replies, each arriving at its own moment.

**Floods.** A turn takes at most 1,024 datagrams, 256 KiB from each peer and four new connections. With 200,000 junk datagrams a
second at one of six servers, the worst second's p99 wait was 67 ms, against 30-65 ms in the seven calm seconds before it.

**Since then** the group keeps [a shared beat](the-beat.md), which decides when reports move. The figures above are from before it.
