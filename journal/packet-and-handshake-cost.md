# What a packet and a handshake cost

Every report pays for opening a packet and sealing an ack with no state kept between packets, and a blackout makes 2 million
vehicles handshake. Timings are the best of several batches on one core of a shared 32-core Xeon, in a release build.

## The packet

| Step, for a 100-byte report | Load average 22 | Load average 40 |
|---|---|---|
| Parse, derive both keys, decrypt, read the ticket | 475 ns | 717 ns |
| The same with the key given: parse and decrypt | 308 ns | 459 ns |
| Seal the ack | 249 ns | 354 ns |

The aim was 0.6 µs for the pair, and the best seen is 0.72. Three quarters of it is the two AES-GCM-SIV operations, each with its
key set-up. Both keys come from one 64-byte BLAKE3 output rather than from two hashes. A cache of cipher contexts was not tried: a
server sees a session once in five seconds, among a hundred thousand others.

The ticket has no tag, which is what keeps it to one AES block and the overhead to 48 bytes. The keys are derived from the
*encrypted* ticket, so any change to it fails the packet's own tag.

An ack had two bytes to spare. They say how far back from the position the reports saved *now* begin. Without them a vehicle could
name those reports only while it remembered the packet, and the case that matters to a checker, a second "saved now" arriving late,
is exactly when it has forgotten.

## The handshake

| A server's work for one hello, certificate check included (alternated, load average 55) | |
|---|---|
| `snow` with its own resolver | 380 µs |
| `snow` with primitives from `aws-lc-rs` | 187 µs |

At load average 22 ours took 141 µs, 37 of them for the certificate, and the vehicle's side took 113. So the whole fleet costs the
group about 280 CPU-seconds. The resolver is 200 lines. It also leaves one cryptographic library behind the handshake, and takes the
ephemeral key as an argument, which a seeded simulation needs.

A vehicle retries with the same hello. That costs it no curve work, and on a link slower than its first timeout a new hello each
time would make every welcome arrive too late.

## Is the document right?

A throwaway Python script, using only `cryptography`, `blake3` and `xxhash` and the formulas of `docs/protocol.md`, rebuilt the
certificate, the hello, the ticket, both keys and all three packets of the vectors, and opened the welcome and the acks. That also
checks our resolver against a second implementation of Noise. It was written by the document's author, so it shows that the
formulas are true and not that they are clear.
