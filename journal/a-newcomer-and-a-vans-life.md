# A newcomer, and a van's life

## The problem

[Seeing the fleet](seeing-the-fleet.md) and [a van's life](a-vans-life.md) had been tried only by their authors, and never in a group of two million vehicles.
This trial began with only the manual and a release build of 244e1462. It then read the code, and tried the same commands under faults.

## With only the manual

The tutorial worked as written, and so did each command of those two entries. These stopped or misled the reader:

| Where | What happened | Now |
|---|---|---|
| `enroll --csv` | Nothing said what to do with `--out`. `send` said that such a van was not enrolled, and advised an `enroll` that would be refused | The guide and the message say how to use a line of it |
| "The list goes by your machine's clock, and reads the whole fleet's" | It reads as the fleet's clock | Rewritten |
| "Give Prometheus that credential" | It was written to another folder than `prometheus.yml` names | The step has `--out scraper` |
| `erase --until 10min`, and then "repeat this with --now" | The repeat has a later time. It asks again, but not with `--yes` | The guide says to give a date |
| An interrupted list, or an interrupted `enroll` | The guide spoke only of failures | It says what is left, and what to run |

## What was found

| Bug | What | State |
|---|---|---|
| [3640](bug-3640-cursors-dated-a-sellers-reports.md) | A buyer's cursors gave the number and time of each earlier report | Fixed |
| [3641](bug-3641-a-parked-van-could-not-be-sold-after-a-restore.md) | No time was accepted for a parked van, for 30 days after a restore | Fixed |
| [3642](bug-3642-fast-clocks-hide-a-silent-van.md) | Fast clocks hide a silent van | Open |

A buyer is still told how many reports came before its own, since sequence numbers show that.

## What held

`commands/vans_change_hands_amid_faults.py` keeps its own record of what each van sent. While one or two of five servers are killed or paused, it issues dated readers, erases and revokes lists, enrols a growing spreadsheet and lists the silent.
It kills each `erase` and `revoke` once it sees their first change, if they are still running, and repeats them. It compares queries, the feed, both kinds of export and the latest reports with its record, for an admin and each buyer, through a split, a compaction, archiving and a restore from the store.
It also reads the table, and searches disks, objects and tails for erased bytes. Seeds 1 to 5 held, as the script grew. The recorder has none of these commands but a reader of a list, so this stands in for it. Unlike the recorder, it sends no reports during a fault, and cuts no link.

These were tried by hand:

- **101 ways to save two lists.** 63 gave the same result as a clean file. One, with no names, went by its sessions. The rest were refused with the cause, such as a total's row.
- **The silent,** after an erasure, a new tracker, a split, two deaths and a restore from the store. With three of five servers dead the list failed, and the gauge had no sample.
- **`erase --until` before a lost span,** for vans that had reports before it, in it and after it. Each count was right.
- **A real Prometheus,** set up as the guide says, on the two million. Through a split and a server's death, each sample of the total was exactly 1,995,000, the number not revoked. It was absent for two samples after the split, and one after the death. `WrenfieldVehiclesFallenSilent` fired about 17 minutes after the fleet had stopped, with that server still dead.

We guessed that a restore would forget when vans were last heard, and that a query by date would give a buyer the count of reports before any time. Neither is so.

A kill of `enroll` between its ledger's commit and the rename of `--out` would leave the keys under a draft's name, and `--skip-existing` would then pass over those rows. That takes one sync, and was seen only by reading.

## At two million vehicles

[The guide](../docs/operating.md#times-at-two-million-vehicles) has the times. The group was `wrenfield up --sites 5 --servers-per-site 1`, and a gateway saved the reports.

One was unreasonable. `--skip-existing` looked up each old row that its folder had not enrolled, at 1,000 a second, so two million would take over half an hour.
If a file has over 5,000 such rows and some are taken, an admin now reads the list of vehicles once. The same two million took 36 s, with a development build of the command. An enroller may not list the fleet, so it is as slow as before.

Two costs were left. `credential issue --since` looks its names up one at a time, and took 39 s for 2,500. Beside the folder that enrolled them, `vehicle NAME` and the status page's vehicle read the whole ledger, which takes a second or two.
