# Blackouts without handshakes

## The problem

Nobody can be sure how long a blackout lasted, so each shard used to end every ticket, and the whole fleet handshook at once. A blackout of one second cost
10 to 13 s with 250,000 vehicles. Yet the promise is about *keys*. A ticket's life matters only if its secret has leaked.

## Options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| End every ticket | What we had |
| Believe the wall clocks | A clock that is set back by less than the gap cannot be detected, and a key would outlive its 10 s |
| Carry group time in the runtime directory | Sound, since it makes a crash a pause. But it does nothing for a loss of power, and with the last option a crash already costs no more than that does |
| One step, and leave the tickets | Slow wall clocks would add the whole gap to a leaked ticket's life |
| Add a "renew soon" flag to acks | A new field in firmware, for what steps already do |
| **One step with no grace, and then 15 more, a minute apart** | Vehicles already renew at a random step from the 7th to the 15th, and no ticket outlives the 16th |

One step is enough because a vehicle hears of a step only once it has committed. So every key that it has used, in any period, has a step from before the blackout.
If the wall clocks show, then or later, that group time missed over a minute, the tickets end at once after all. [The limits](../docs/limits.md#a-tickets-28-hours) say what is left of the 28 hours.

A vehicle that reports less often than the grace lasts pays for each step that it meets with a Stale ack and a second packet: 16 times at most, and one handshake.

## What failed

**Version 3 of the protocol at first let an ack's clock move time only forward.** But group time can resume behind a vehicle's. The vehicle would then begin each period's key early,
and a replay of that packet would be accepted for too long, as in [seed 472](who-decides-the-epoch.md). A clock with a later step is now taken whole.

**One blackout took up to three steps.** Several leaders begin eras in the same moment, and servers then move to the latest. That was hidden while each step was 16.
A leader that has itself been in the log's last era has missed no time, so it now only logs the new name. Three servers that restart behind a partition then cost other shards nothing.

**With no handshakes, the worst second was still 3.9 s after a crash and 5.6 s after a loss of power** (100,000 vehicles, on a very busy machine). Vehicles retry after about 0.3, 0.7, 1.3, 2.3 and 3.7 s,
so each delay in starting is magnified. Replicas waited out an election timeout though no leader could exist, and servers asked for nonces and pinged their shards on timers that had just been spent in vain.
In the simulation, from the first start until half of 15 servers are healthy (12 seeds, with starts spread over up to 0.3 s):

| | After a crash | After a loss of power |
|---|---|---|
| Before | 730 to 870 ms | 1,410 to 1,670 |
| A replica campaigns at once, the preferred leader first | 720 to 910 | 720 to 970 |
| **And a starting server asks as soon as it can be answered** | 340 to 670 | 370 to 870 |

After a crash the most logs that one server led also fell from 6 to 2 or 3, since replicas no longer time out together.

## Measured

`workloads/blackout.toml` with half its fleet, 250,000 vehicles, on a 32-core machine that other work shared. The p99 of the worst second, in every such run:

| | Length | Data on | After a crash | After a loss of power | Handshakes |
|---|---|---|---|---|---|
| `40f9010` | 55 s | tmpfs | 10.4 s | 13.4 s | 501,948 |
| This change, straight afterwards | 55 s | tmpfs | 3.3 | 4.2 | 0 |
| The same, at a quieter time | 55 s | disk | 2.6 | 2.6 | 0 |
| `45b1fc9`, twice | 110 s | tmpfs | 2.4, 2.5 | 2.5, 2.5 | 0 |

Those runs end before any ticket is renewed, so we also ran a build with steps 10 s apart. Each of the first six waves renewed 27,400 to 27,900 tickets, at up to 5,700 a second, and the worst second's p99
went from 97 ms to 102. An earlier run with steps 8 s apart shared the machine with the whole test suite. Its driver fell 3 s behind, and waits reached 45 s during the waves. We did not separate the two causes,
so a group with no CPU to spare may feel them.

With every wall clock an hour slow through a blackout of 14 s, the drill replayed 25,346 packets under dead keys, and none was acknowledged.
