# Recording and judging a run

## The problem

`surge.toml` makes 56 million reports, each seen four times: due, sent, answered, let go. The driver has a third of the machine
for everything, and the judge must compare a vehicle's whole story with itself, and every nonce with every other.

## The record

| Option | Why not |
|---|---|
| Check as the run goes | Nothing to merge across machines or to judge again, and the checker's cost becomes driver lag. Only reasoned about |
| One stream in order of time | The judge must sort 224 million items by vehicle, some 20 GB once decoded. Only reasoned about |
| **Deal items into 256 lanes by vehicle as they are written** | |

A lane is under a million items, so each core takes one, sorts it, and reads it as one story a vehicle. Payloads are not recorded:
they are a function of the seed, so the judge makes them again, and with them the hash that every ack and disk must show.

Measured on a made-up record of `surge.toml`'s size, on 32 cores that were shared with other work (load average 45 to 170):

| | |
|---|---|
| Writing, CPU of the caller | 50 to 71 ns an item |
| Size | 76 bytes a report; 4.6 GB with 10 million disk positions and the audit |
| Judging | 32 s, 238 CPU-seconds, 5.2 GiB at the peak |

## What the checks conclude, and from what

- **Nonces are compared under any key**, not within one. That is what the protocol claims, and it is far more sensitive: a counter
  that restarts at zero repeats a nonce at once, but repeats it to the same vehicle only by luck.
- **"Newer key" means first used later**, so the check on old keys trusts nothing that servers say about epochs.
- **"No handshake needed" is judged by hindsight.** A refusal is wrong only if the same shard took that epoch before it, and again
  more than 10 s after. Whom a server asked cannot be seen from outside, so "no round trip" is not checked here.
- **Disks are read as a blackout leaves them**, as well as at the end, by when stragglers have caught up. That alone caught an ack
  after two copies (`planted-bugs.md`).
- **Sends are dated before, and receipts after.** A lagging driver can then miss a violation, but cannot invent one. In runs whose
  driver was up to 8 s late, no check of safety failed.
- **Each check counts its evidence.** `disks.toml` and `churn.toml` send nothing under a dead key, and say "no evidence".

## What went wrong

- **A normal queue** was first twice the run's own lower quartile. On a starved machine `disks.toml` ran with about 200,000 to
  400,000 reports queued for its whole second half, and every heal was reported as recovered within a second. It is now measured
  against the load: the reports of 250 ms and a round trip.
- **A backlog that never cleared** was reported as cleared in 45 s, which was when the drain ended. It is now `null`.
- **A stack overflow.** The parts' nonces were merged in parallel inside a parallel reduce, and the tests, which judge many records
  at once, overflowed a stack. The likely cause is that a thread waiting in the inner merge steals further parts, frame upon frame.
  Parts are now merged under a lock, and it has not recurred.
