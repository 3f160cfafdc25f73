# Protocol 2

## The problem

One byte more in each report is a terabyte a month of radio, and firmware cannot be recalled. Version 1 cost 48 + 48 bytes a report. It
delivered each epoch's key in a *grant*, so a tracker that slept past its key needed a handshake, and a forced rekey needed two exchanges
within its 7 s of grace. It also had four defects, listed at the end.

| | Version 1 (`e0146a7`) | Version 2 (`ec4ecda`) |
|---|---|---|
| A one-report packet's overhead, plus its ack | 48 + 48 B | 38 + 26 B |
| `parked.toml`: median wait, with a round trip of 150 ms | 837 ms | 196 ms |
| bytes on the link for a 50 B report | 856 | 135 |
| `peak-rekey.toml`: worst second's p99 | 1,300 ms | 338, 232 and 379 ms |
| handshakes | 467,000 | 0 in each run |
| Server CPU a report: 500,000 vehicles at 400,000 reports/s, for 25 s | 13.9, 13.8 and 11.7 µs (`1a8c119`) | 17.3, 13.0 and 12.5 µs |
| Primitives on a vehicle | 6 | 4 |

The command is `wrenfield drill workloads/NAME.toml --out DIR`. Version 1's waits, bytes and handshakes were measured earlier, on another machine.
`parked.toml` ran once on a busy machine, and the others on a quiet one with 32 cores. The CPU runs alternated, and their spread is wider than any
difference, so they neither show a rise nor rule one out. We expect up to 0.8 µs, since SHA-256 runs seven times a report where XXH64 did.

## Who makes the keys

The losing options were reasoned about, not built.

| Option | For | Against |
|---|---|---|
| Keep grants. Add a spare for the next forced step, and let a tracker ask for the period in which it will wake | A stolen server opens only an hour of recorded traffic | Two rekeys in a row, or an unplanned waking, still mean a handshake. More flags and states, in a protocol about to be frozen |
| Grants, and a day-long key to fall back on | Vehicles that never oversleep keep that hour | Both mechanisms at once |
| **The handshake gives a secret, and the vehicle derives each epoch's key** | No grants at all. Sleep costs nothing, and a missed grace one round trip. Refusing a seed enforces the 28 hours with no state | Seeds live 28 hours, so a stolen server opens that much of the whole fleet's recorded traffic. A ticket links packets for a day |

We chose the third, which is how SRTP derives session keys. A rekey ends no less than before: under version 1, whoever had a vehicle's key could ask for the next grant.
In `peak-rekey.toml` the p99 is about 220 ms, against 140, for the 23 s after each grace ends. That is the idle vehicles' one extra round trip.

## Where the bytes went

| Saved | How | What makes it safe |
|---|---|---|
| 21 B of the ack's body | The usual ack authenticates its packet's end position, and does not send it | A mismatch looks like silence. The retry is padded, and draws the position in full |
| 4 B of epoch | Four bits each of period and step; the seed's number is in the first byte | The whole period is in the key. The ticket holds the step at its issue, and outlives only 15 more |
| 3 B of sequence number, 2 of packet number | 16 bits each | A ticket is good for 32,767 reports, and the shard enforces that |
| 1 B of flags, 1 of nonce | A bit of the first byte; ranges of 2²⁴ | Nonces are still unique by construction |

Variable-length integers would have saved about as much, and flattered every short benchmark. A ticket of under 16 bytes needs a cipher that no library has.
A report in the hello would save one more round trip after a reboot, but a hello could then write. Instead the welcome carries the position, so the first packet carries reports.

The price of the short fields is that a dead ticket cannot be told from junk, so any packet that fails to open draws a 10-byte hint.

## The four defects, and why our checks missed them

| Defect | Cause | Why it was missed | Now |
|---|---|---|---|
| An altered welcome blocked a handshake for good | The Noise state was used up before the body was checked | A test asserted it, as a mere delay; nobody asked what repeating it would do | A welcome is tried on a copy. A Busy one, which anyone can fetch by replaying the hello, no longer ends the handshake either |
| Only the vehicle kept the 28 hours | A grant could follow a grant for ever | The test counted an obedient vehicle's hellos | Servers refuse the seed |
| A clone could make a vehicle erase a report | XXH64 can be solved for | We took it that only the vehicle writes to its session | 128 bits of SHA-256. Followers hash for themselves: logging the hash would write 80 B more a report |
| A vehicle's key could not be replaced | Nothing tied a session to one key | No test outlived a tracker | `enroll --replace` pins the new key and skips two generations, since the old tracker may hold an unused ticket. A serial number in the certificate would let a stolen enroller outrank the root |

## What failed

- The first design let tickets outlive a blackout, to spare the fleet a handshake. A review on paper showed that group time may count a blackout as nothing, which would stretch
  the 28 hours. It also left the limit of 32,767 to firmware, whose mistake would have let a replay be saved twice. Both were mended before anything was built on them.
- Simulation seed 81 found a hello of one series being welcomed with a ticket of the next, when a fresh rekey came between the two.
- The load driver forgot packets after 10 s. On an overloaded machine it then failed to open late acks, and accused vehicles of erasing reports without one. That run of
  `peak-rekey.toml`, at a load average of 78, acknowledged only 12 million of 31 million reports, with the driver itself 8 s behind.

## A narrow path

A vehicle sent the same long batch for ever. Plain halving on loss would shrink packets after every outage, so a short packet must pass *between* two failures of a long
one. Halving finds a size within 8 s at every limit tested, and may waste half the path's width; a binary search would pay two timeouts for each probe. The hello is 190 bytes, since it names
its certificate's issuer instead of carrying a chain.

## A vehicle from the document alone

[`examples/python`](../examples/python) was rewritten from `docs/protocol.md` by someone who had not read the Rust. It matched every vector at its first run. Nothing in
the document was wrong. It had left five things to be guessed, and now says them.

| Left unsaid | A wrong guess would have |
|---|---|
| An unframed packet cannot be padded, so a short report's retry must be framed | Saved the padding as part of the report, or drawn no answer |
| Whether a short ack can answer an empty packet | Made a vehicle with no position look for an end that it cannot know |
| How a clock "if 10 bytes remain" is told from the fields that acks may gain, or found after an unknown outcome | Taken other bytes for a clock |
| Which position is "the vehicle's own" in rule 2, while reports are in flight | Cost a round trip after each handshake |
| Whether a Stale ack's clock is exempt from the rule on overtaken clocks | Let a late ack put the step back |
