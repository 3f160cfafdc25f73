# The promises, with light voters, a relay and the peers' thread

[Light voters](light-voters.md), [the relay](a-relay-within-a-site.md) and [the peers' thread](peers-beside-the-loop.md) had not been through the recorder or a real upgrade. Someone who wrote none of them ran both.
No run lost a report or gave a wrong answer about one. The machine mostly had a load of 40 to 300 on 32 cores, so no time here means anything.

## What is promised

| Promise | Source | Checked by |
|---|---|---|
| An ack still means three disks in two sites | README, history | `ack_means_three_disks_with_light_voters_and_a_relay.py`, which freezes each pair of followers and looks for the bytes; the drills' surveys |
| Any two disks may be lost | history | The recorder, and the drills |
| Any three disks of one moment have all the history | disaster-recovery | `restore_from_one_full_disk_and_two_light_ones.py` |
| The three nearest disks take with them what is not compacted or archived, and readers are told | history | One trial: the lost history was listed, and reads that needed it were refused |
| Anything but taking reports wakes the light voters | history | One trial each, begun while they rested: `erase --now`, `revoke`, `compact`, `split`, `five-copies`. `rekey` ended too, and so did reads through a light voter |
| `light` needs a finalised group | history | Only the simulation. The recorder sets it just after finalising |
| A far site with two voters is sent each report once | zones | Its counter rose. The bytes were not measured again |
| No frame is reordered or lost as the thread comes and goes | Its journal entry | Its unit test. A record of clients would show only the effects |

## Who counts, by reading

The second voter of a site answers the leader itself, and a relayed append names that voter's process. So a relay that dies, or comes back empty, can only lose an append.
One that lies can give that voter other bytes, which the threat model already allows any holder. No run had one. A light voter is offered only checkpoints of what has committed, so its ack of one commits nothing.

## The runs

Each was made once, and the recorder had `--patience 4`. A crowded machine seldom lets a loop run for half of the time. So builds B and C had a change that is not kept, which turned the thread on for 3 s in 4, and on and off every 100 ms in the fourth.
A is 962c3ff7 with three commits of other work. B is d11def5c. C is e9bbeede, not optimised, and is the only one with the fix below.

| Build | Seed, and options | Wakes; relayed appends, at least | Result |
|---|---|---|---|
| A | 3561 `light blackouts aimed` | 30; 667 | Held |
| A | 3562 `light unsafe`, which goes to five copies first | 23; 337 | Held |
| A | 3564 `light --restore disks` | 66; 0 | Held |
| A | 3565 `light --upgrade` | 40; 0 | Held |
| A | 3566 `links aimed` | 0; 2,151 | Held |
| A | 3567 `light maintenance wake local` | 57; 13 | Held |
| A | 3570 `light disks blackouts` | 75; 1,863 | Held |
| B | 3571 `links starved aimed` | 0; 3,296 | Held |
| B | 3572 `light blackouts links --restore archive` | 56; 183 | **The judge objected once.** See below |
| B | 3573 `light aimed region move` | 27; 337 | Held |
| B | 3574 `aimed --upgrade` | 0; 0 | Held |
| B | 3575 `light aimed --restore disks` | 57; 867 | Held |
| B | 3576 `aimed --upgrade` | 0; 2,822 | Held |
| C | 3577 `links starved aimed` | 0; 2,239 | Held |
| C | 3578 `light blackouts aimed` | 31; 471 | Held |

`workloads/relay.toml` passed with A and with B. It also passed with C at 6,000 reports a second and the thread not forced, where two servers used it by themselves. `light-voters.toml` passed with B, cut to 4,000 vehicles and with 90 s to drain.

## Bug 3560: a loop whose thread had no core sent nothing

It was found by reading. The loop read for itself when the thread was 4 ms late, but never sent for itself. Its frames waited in a queue with no bound, and its peers would take it for dead.
It now sends any that have waited that long. `a_loop_whose_thread_does_not_run_sends_for_itself` failed before that. What this costs a full loop was not measured.

## The judge is stricter than the guide

In run 3572 a restore from the archive lost a command, and the vehicle's result was then saved with no sender. The sender's `status` said `no_such_command`, while the readers' feed had the result before and after.
[The guide](../docs/commands.md#promises) shows such a result only to admins and readers, so the server was right, and light voters had no part in it.
A patch excused just that answer. With it that record held, and all 94 doctored ones were still rejected. [The next check](the-check-of-0.4.0.md#the-judge-of-commands) reviewed and applied it.
