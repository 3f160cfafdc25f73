# The vehicle on a microcontroller

**The problem.** Trackers are written in C, on Cortex-M, and the protocol was about to be frozen without ever having run there. The budget was
96 KiB of flash and 16 KiB of RAM.

**One implementation.** The C library is the `vehicle` crate built without `std`, so what the simulation and the drill exercise is what ships. It
is a Cargo workspace of its own, because features are unified within one and every other crate wants `std`.

## Fitting it

| Build of the Cortex-M4 example | Flash | RAM |
|---|---|---|
| `opt-level = "s"`, 16 packets in flight, a stack of 10 KiB | not noted | The stack overflowed after `rekey --fresh` |
| The outbox's read buffer kept out of its callers' frames | 96,641 | over 16 KiB by the frames' sizes |
| The same with `opt-level = "z"` | 90,689 | worse: `wrenfield_init` copies the vehicle three times, in 8,788 bytes |
| **`"s"`, SHA-2 and AES as loops, 8 packets in flight** | **60,681** | **15,540** |

Unrolled SHA-512, which only Ed25519 uses, was 26 KB by itself. Checking an Ed25519 signature also sets the depth of the stack: about 8 KB in
`curve25519-dalek`. An ordinary run never checks one, so a test without `rekey --fresh` passes with a stack that overflows on the day
that an operator replaces the keys. We also tried keeping `poll_packet` out of line, which saved nothing.

## The outbox

We considered `sequential-storage`, which has a queue that survives power cuts. An outbox must also drop reports and move its position in one
atomic step, and that library's queue and map are separate. Its interface is also async, with the geometry in constants, where C gives ours at run time.
So the outbox is our own: 400 lines, with the `crc` crate's checksum. These layouts were weighed on paper:

| Layout | Against |
|---|---|
| One ring, with the state at the head of each sector | A full ring has nowhere to write a new position, which must be durable. Keeping a spare sector fails after two torn writes |
| A checkpoint at every release | The two checkpoint sectors would each be erased every five minutes |
| A checkpoint only when a sector is reused | After a reboot, acknowledged reports seem to be held. That is safe, but costs a round trip at every boot |
| **That, and a mark in the ring whenever the outbox empties** | 30 bytes a report |

A record's checksum covers its sector's number in the endless sequence of laps, so sectors need no header, and neither an old lap nor a
half-finished erasure can pass for new.

The test cuts the power at every byte of every write and erasure in 450 steps, leaving that byte half changed. It then reboots, compares, writes
again and reboots again. One step in four goes on from a cut, so that damage adds up. The model refuses a second write to any byte, as flash with ECC does.

**What it leaves out.** A half-programmed cell on a real chip may read differently from one boot to the next. If a record that was once read whole
later fails its checksum, the rest of its sector is lost. The hash in the next ack then shows the mismatch, and the vehicle renumbers what is left.

**A review found** that one bad read during a release looked like the end of a sector, so the walk went on in the next and dropped reports that had never been
sent. The power-cut test could not see it, since its reads never fail. A release now folds the running hash over what it walks, and stops if that differs from the ack's.
