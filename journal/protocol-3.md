# Protocol 3

**The problem.** Protocol 2 kept the five promises under attack, and its document called it frozen. Attacks on a real group and the real C library, at
`40f9010`, then showed that it was not ready for firmware that stays in the field for ten years. None had shipped, so we changed it all at once (`5b7b47e`).

| | Version 2 | Version 3 |
|---|---|---|
| Added to a report, and the usual ack | 38 and 26 bytes | The same |
| Hello, hint, new key | 190, 10, 98 | 195, 15, 183 |
| A leaked packet key | Forged acks, and was kept for 20 hours through a forced rekey | Forges none |
| A thief's tickets after `enroll --replace` | Worked, after 27 minutes spent lapping the count | Never match |
| The root key | Could not be replaced | Hands over to a successor named in advance |

## Security

**Two keys an epoch.** It costs one more SHA-256 block at each end, and no bytes. That alone leaves the same attack to whoever has the ack key, so the vehicle also
distrusts clocks. Bounding a clock by the period was not enough: the forger says "a whole period is left" again and again. So a clock only moves the epoch forward. The price is that
a vehicle whose time has raced ahead now needs a handshake, where an ack used to put it right.

**The model had missed it.** With the key leaked, Verifpal found a forged ack, but said that the report after the rekey was safe, and we had believed that. Its attacker fills a
forged field with `nil`, and never tried the old step. Once the old step *is* `nil`, it finds the whole attack in version 2, and none in version 3. A bounded search's "no attack"
means little until the model has shown the attack that you fear. Its twelve cases take 32 s, and are now in `.ci/run`.

**Lapping.** A wider count does not fit in the ticket's one block. Metering alone (1,000 at once, then one in 4 s) makes a lap take 72 hours against a ticket's 28, but lives in a leader's memory,
and each failover gives another 1,000. So 4 bits of the salt now count replaced keys, which no handshake can move, and we keep both. A ticket is charged when it is first used: anyone can
replay a hello, and would otherwise spend the vehicle's allowance.

**Junk from a carrier's address.** One address had 8 places in the handshake queue, which a flood kept full. A share for each port would multiply the attacker's by thousands.
Now the 8 stay, and beyond them each port may have three hellos a minute, all of which one junk hello forfeits. The first attack let 17 of 63 real handshakes through. Ours is weaker: strangers'
hellos with valid cookies from 16 ports, on a busy machine. Each figure is one run, of how many of 63 vehicles at that address were welcomed.

| Flooding threads | Hellos allowed | The 8 places alone | With the allowance |
|---|---|---|---|
| 1 | 2, of which the first draws the cookie | 54, 58, 59 | 63, 63, 63 |
| 1 | 4 | 58, 60, 62 | 63, 63, 63 |
| 4 | 2 | 43, 49, 52 | 63, 63, 63 |
| 4 | 4 | 48, 53, 56 | 63, 63, 63 |

A reviewer then made it as hard as the first: one handshake thread, and four processes that between them aimed at 300,000 hellos a second with valid cookies, on the same busy machine.
From 2 s into the flood, each of 63 vehicles tried four times in 2 s. Each figure is one run, of how many were welcomed at the first try and by the last.

| Ports | Hellos | `40f9010` | With the allowance |
|---|---|---|---|
| 2,048 | Junk | 18, 23 | 63, 63 |
| 2,048 | A stranger's | 24, 30 | 63, 63 |
| 2,048 | An enrolled vehicle's, replayed | 30, 33 | 63, 63 |
| 24,000 | Junk | 16, 28 | 63, 63 |
| 24,000 | A stranger's | 9, 10 | 29, 63 |
| 24,000 | An enrolled vehicle's, replayed | 14, 16 | 23, 25 |

So it holds against the ports that a carrier gives one subscriber. With ten times as many, an attacker keeps the queue full for as long as their allowances last.

## Ten years

These choices were reasoned about, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| Who signs the next root? | The old one. A lost root then has no successor, and a thief chooses it | It was named in advance, and signs for itself |
| How can a series not be exhausted? | More bits: one signature still names the highest | The root's number comes first, so a successor outranks all that came before |
| How does a restored group outrank the lost one? | Skipping some counts, since nobody knows how many were used | Vehicles compare the dates of signing. A wrong date on the authority's machine is cured by a rollover |
| How does it avoid the lost one's keys? | Deriving each series' secret from the root, as [before](root-key.md) | They are random |

A declaration needed two bytes in each session, whose cache line was full. The link to its reports gave up one, and its generation another.

## What the attack on paper found

The first design answered each complaint, and a reviewer broke it in five serious ways. Each now has a test that fails without its fix.

| Finding | Why | Fix |
|---|---|---|
| A forged "step + 1" mutes a vehicle | Since clocks only move forward, it ignored every true one until its ticket ended. Our first code handled an early period and missed an early step | A Stale ack that is behind the packet in either causes a handshake, which also ends the forger's key |
| What a hello declares reaches nobody | The server that reads a hello keeps nothing, the ticket is full, and a hello can be replayed | It is an extra in the packet that commits the ticket, and the shard keeps it. A vehicle that declares pays one more round trip a handshake |
| A new key can be spoofed | It was signed, but tied to no hello. From off the path, a stolen root could strand vehicles, and anyone could make them check signatures | It echoes the hello |
| A restore across a rollover | The repeated rollover makes up another successor, which vehicles refuse. Our first code also wrote that over the real one's file | `root roll --next` names it again, and no successor's file is ever replaced. If the operator gives none and none is in sight, nothing can tell |
| One series, two keys | Secrets are random, so two copies of the authority can both sign series 5. Each server kept the one that it heard first, and the second `rekey --fresh` reported success without effect | Until a series has seeds, all servers pick the same key; afterwards the seeds' key wins, and the other's command is refused |

**A bug of our own.** The hint's series became a key id, which we filled in from the receiver's directory. A receiver that had been paused through a fresh rekey then named the old series
when its shard refused a packet, and a storm reported split keys. The hint names the shard's series again.

**Not done.** The simulation has no rollover among its faults: that is tested on real processes only. A restored group is safe only if vehicles are kept away until
`rekey --fresh`, and nothing enforces that. We skipped that step on six real servers: the lost group's ticket worked, and one of 62 acks repeated a key and nonce.

## A second vehicle, from the document alone

The Python vehicle and the audit's clients were moved to version 3 from `docs/protocol.md` and its vectors, without reading the Rust or C code. The vehicle matched every
vector and had a real group save its reports at its first run, and it then went unchanged through forced and fresh rekeys, a path of 400 bytes and two root rollovers, which
one vehicle slept through. Three phrases were made exact; what still takes a guess is mostly under "A narrow path" (which size is halved, and whether an unknown outcome counts
as overload), along with which bytes make credentials "erased", and whether an overlong cookie, new key or hint is dropped.
