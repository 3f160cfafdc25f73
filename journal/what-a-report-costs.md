# What a report costs

**Problem.** A report's CPU had risen in every release: 10, 13, 14 and then 18 µs, against a guessed floor of 5.5. We aimed to halve it, and **missed: it fell by 18%.**

| The median and the range of three runs | `470dfff1` | `260ca05b` | Aim |
|---|---|---|---|
| `fleet.toml`: CPU a report, µs | 17.0, from 17.0 to 18.9 | 14.0, from 13.3 to 14.0 | half |
| Its p99, ms | 36, from 35 to 46 | 34, from 32 to 35 | no worse |
| Its bytes written for each byte of payload | 10.9 | 10.05 | 9.3 |
| `share.toml`: CPU a report, µs | 72, from 71 to 75 | 63, from 63 to 64 | 0.4 times |
| Its p99, ms | 86, from 85 to 87 | 88, from 78 to 91 | no worse |
| Its frames a report | 0.61 | 0.15 | |
| An idle server, % of a core | 1.00, from 0.98 to 1.06 | 0.66, from 0.61 to 0.72 | half |

All passed their checks. Flow control and striped links came later, and are in none of these figures.

- `fleet.toml` was cut to 25 s and an audit of 0.01, and ran alternately on a quiet 32-core VM. So short a run writes more than the whole one, which gave 10.4 at `470dfff1`.
- `share.toml` was cut to 15 s, and ran alternately on a shared machine. The fall in frames is mostly from gathering a site's shards on five servers. We cannot say why its CPU fell so
  much less than its frames did. One later run of the same binary, on a busier machine, gave 47 µs and a p99 of 115 ms.
- The idle groups had 20 servers in 5 sites 6 to 12 ms apart, and ran side by side on that shared machine. They lacked only the allowance for congestion, below.

## Each change by itself

*Profile* is the samples in the functions concerned, from one run of each build, side by side: 5 servers, 100,000 vehicles and 50,000 reports/s for 30 s, on a tmpfs. In all it took 17.8 and 14.9 µs a report.

| Change | Before | After | From |
|---|---|---|---|
| Followers' numbering in one pass | 2.3 µs a report | 0.2 | Profile |
| Sixteen running hashes at once | 0.78 µs a report | 0.43 | Profile. Alone, a hash took 150 ns, and then 76 |
| A key's public half worked out once | 196 µs a handshake | 164 | Profile |
| The ready set | Idle, 1.00% of a core | 0.86 | A build whose replies did not yet wait. It also had the rest after a tick, which saved few wake-ups: 102 a second, and then 93 |
| Replies to heartbeats share frames | Idle, 0.86% and 93 wake-ups a second | 0.66, and 54 | The same groups |
| | Idle, 85 turns and 89 frames a second | 59, and 55 | The simulation, which has no rests |
| Zeros only under a log of small writes | 1,287 bytes a report | 1,182 | `fleet.toml`. No other change here bears on bytes |

The rest after a tick was not measured alone.

**Numbering.** Each follower read an entry three times, and looked each session up twice. It now checks and counts in one pass, over 16-byte slots that are fetched 64 at a time.
After an entry that is refused, or not taken, the table is dropped and built again. An undo log would be quicker then, but only a thief or a fault gets there, and a thief
could already force a rebuild by overruling its own entries. [Bug 145](bug-145-a-false-entry-stops-servers.md)'s tests pass unchanged.

**Hashing.** To log each hash would add 16 bytes to five logs. To send them at each flush would have followers believe their leader. So all five still hash, in the lanes of AVX-512, and
any other processor does as before. That is our own SHA-256, of no secret, and a test holds it to the library's. With its rounds left as a loop it took 90 ns.

**The ready set.** An idle profile is flat, which we take for cold caches at each wake-up. Proofs are still compared in every turn: that was 0.6% of an idle server's loop, and safety rests on it.

**Heartbeats.** A follower cannot know whether a read waits for its reply, so the leader says so, by a new kind of section under group version 2. An idle shard's lease is up to 100 ms older for it.

## Wrong guesses

- **That replies should never wait while a relay may be needed.** A follower hears only from its leader, so it always thinks that one may be. Nothing was saved, and only the new budgets in the simulation showed it.
- **That a leader whose replies are late should ask for them at once.** Congestion then added 29% more frames, which `late_frames_make_few_more_frames_and_move_little` caught. A leader now allows for up to three ticks of it.
- **That the build's settings would help.** Fat LTO with one unit of code generation gave 16.5 µs against 16.5 and 16.1 at 50,000 reports/s, and 43 against 47 in `share.toml`. Those are single runs
  on a busy machine, and show nothing, so the settings stay. Profile-guided optimisation was not tried.

## What is left

The profile's largest items are now the kernel's zeroing of fresh memory (1.9 µs, though so short a run is still growing), waking (1.2), copies on the loop (0.5), a flush's merge (0.5) and
the allocator (0.3). The log's thread takes 1.7, even on a tmpfs. Pings and probes are still answered at once, which wakes idle servers.

Not measured: `triple.toml`, CPU without segmentation offload, and bytes between sites. Far followers are not fed lazily.
