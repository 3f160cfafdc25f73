# The promises, with early copies and quick failover

Vehicles now send copies that reach different servers at once, leaders are replaced in about 120 ms, and receivers remember what was wasted. Each could break a promise in a way that the old record never showed.
Someone who wrote none of it checked them on real processes. The build was a development one of 15706a68, on a machine with a load of 150 to 290 on 32 cores, so no time here means anything.

## What the recorder lacked

It sprayed one packet to every server, from one port. An early copy differs: it is another packet, with its own number and ack key, from another port, so no receiver can tell it for a replay.

- **`--also copies`** has two vehicles in five run 0.3.0's own Python code. The rest run today's from four ports, and follow three packets in ten with three copies at once, to three other servers. That is far beyond a real vehicle's budget, on purpose.
- **`--upgrade --also aimed`** kills the fullest shard's leader, and then its successor, in each mixed group and just after finalising. Before, that was left to chance.

The Rust vehicle's copies are in the drills. The C library and firmware from before 0.3.0 were in no run.

## The runs

Each was made once. The recorder had `--patience 4`.

| Run | What it had | Result |
|---|---|---|
| Recorder, `8101 20 --upgrade --also copies aimed` | 72,564 reports, and 10,902 bursts of copies. 59 aimed faults, 4 leaders cut off from a rekey, a blackout and an empty disk. Six leaders were killed in mixed groups, two of them on 0.3.0, and one 3 s after finalising | Held. 87 of 87 doctored records were rejected |
| Recorder, `2 5 --upgrade 0.1.0` | 48,525 reports, and 275 refusals with `may_have_arrived`, whose rule had just been edited | Held. 85 of 85 |
| Drill, `trap.toml` | 41,297 reports | 17 checks held |
| Drill, `storm.toml` on 10 servers for 85 s | 2,600 of today's vehicles, 500 with one socket and 1,500 of 0.3.0, with three further addresses. 143,403 nonces, and 1,110 packets under dead keys | 12 checks held |
| Drill, `wan-promises-in-a-collapse.toml` with a tenth of the fleet and of the links | 218,960 reports, and 6,802 packets that were told to wait | 12 checks held |
| Recorder, `8102 150 --also copies`, with bug 3350 fixed | 37,414 reports and 5,576 bursts. 12 rekeys, and kills, reboots, cuts, a pause, a blackout, and damaged and empty disks | Held. 87 of 87 |
| Recorder, `8103 120 --also copies`, at 742c6a62 | 31,383 reports and 4,754 bursts. 9 rekeys, and the same kinds of fault | Held. 86 of 86 |
| Recorder, `8104 80 --also copies disks`, likewise | 16,186 reports and 1,734 bursts. Crashes at calls, failing calls, misreads and an empty disk | Held. 85 of 85 |
| Drill, that storm with a pause and an old disk, on servers of 742c6a62 | 93,355 reports. A first try had three lost disks, which the drill rightly refused to run | 12 checks held |

No seed of the recorder drew an old disk, so only that last drill had one.
The recorder could not open 95 acks in run 8103, and 23 in 8104, so only their nonces were judged. The 95 came from one server within two seconds. They probably answered packets older than the 70 that a vehicle of the recorder remembers.

## Can a remembered refusal hit an honest vehicle?

It could, which is [bug 3350](bug-3350-a-replaced-tracker-held-up-its-successor.md). The recorder cannot see that, since its reports do not pack. So a vehicle was given 1,000 that do, for 20 s:

| Beside | Saved before the fix | After |
|---|---|---|
| Nothing | All | All |
| Its replaced tracker, which goes on sending | **97** | All |
| Packets under its dead epoch | **97** | All |
| Packets of reports that it has saved | All | All |

A raised quota is not remembered by a receiver. But a vehicle obeys the wait that it was last told, which at one report a second was about a minute. With that wait cleared, it saved its other 612 in 0.1 s.

The new unit test failed once with the fix in, since it expected exactly 49 packets of 50 and got 48. A packet that goes whole does not move the awaited number, so the next asks again. It now wants 45, and the old code saves 11.

## `status` and the limiting resource

A server that was flooded, and paused for most of the time, got `Short of cores: server 1.` The other three sentences were not provoked, and have only the new unit test.

## The two cases that now send `Prefer: wait=0`

They take 503 `NotBackedUp` for done, which is what in force now means with a lagging voter. Their verdicts are unchanged. Bug 177 is older than any release, so no old build can show that they still fail. Each call was timed, against the old scripts on the old code:

| Case | Before | Now |
|---|---|---|
| `late_command_undoes_a_later_one.py revoke` | The held revocation returns in 0.40 to 0.49 s, and the new key in 0.04, well before the copy at 1.8 s | 0.46 to 0.51 s, and 0.04 |
| `command_that_timed_out_acts_later.py api` | The first call times out at the client's 10 s, and the next three take 0.1 s | The same |

So both are as strict. But in both versions the second case's first call did not get the `waiting_for` after 4 s that its heading describes. Its late copies may well have ended before the repeat, so it may show less than it says. One more run, with `LAG=1.3 IN=0.2`, held too, but its first call succeeded after 6.4 s.
