# Absent voters: a power cut amid maintenance

## The problem

A quorum was three recovered replicas, or all five. With one voter down for maintenance, a reboot of two more left neither. In
`workloads/power-cut-amid-maintenance.toml` at `470dfff1`, a 5 s power cut of one site stopped 54% of the vehicles for six minutes, until the absent server returned.

The wait was right. The four cannot tell this from a history in which the absent one committed with two of them, who are now on old disks.
So that history must be made impossible beforehand, while there is still a quorum.

## The options

The model has the first four. Only the fourth was built.

| Option | Safe on two old disks | Two reboot | It returns after two have died | Needs |
|---|---|---|---|---|
| Do nothing | Yes | **Waits** | Goes on, unless it rebooted | |
| Move its votes to another server, and leave its history | Yes | Goes on | Goes on | A spare server, and a checkpoint and log copied for each of its logs, there and back |
| Commit that it is away, and stop waiting for it | **No** | | | |
| **The same, and fence it** | Yes | Goes on | **Waits** for the two, or for their removal | Three small entries a log |

Moving votes survives more, and still lost:

- A group of five has no spare.
- It protects only once the copy is done, and must be begun at every reboot of a rolling one. Copies over finite links are what
  collapsed `wan-rebuild.toml`. The mark takes one commit, whatever the shard's size.
- A segment's pieces are written by its voters, so votes without history would be a second kind of member for every part of `shard/history`.

The group already moves the replicas of a server that is absent for 300 s, history and all. Where there is a spare, that ends the fence.

### No rule gives both without a spare

Say that E is away, and that E, C and D may commit without A and B knowing. Then C and D go back to disks from before, and E is cut off. A, B, C and D now see just what
they would see after C and D had merely rebooted. So for each pair, either E may commit with it alone, or its reboot need not wait for E.

We take the second for every pair. The first helps only a server that has not rebooted, after three of five have been down at once, and two of them stay down.
The operator's way out is also the natural one: remove the two that are dead, and not the one that is sound.

### Variants, on paper only

| Variant | Why not |
|---|---|
| Fence it only from pairs that share a site | It keeps more of the old behaviour, but gains nothing in a blackout, or with one voter in each of five sites. Quorums would also have to know sites |
| Let any three of the four save its return, recovered or not | J votes for A and loses its disk, and then leads with E, X and Y. X and Y lose theirs, and grant A's late request. A wins without the entries. Under the strict fence J cannot lead without A. The model's elections are one step, so it would not have shown this |
| Mark two away, so that a lost site and one more reboot need nobody | If one more dies before the site returns, four of five are up and stuck |
| Mark it at once at a clean stop | A restart for an upgrade would be fenced too, and a site lost in that second would stop the shard for as long as it was lost. One rule for stops and crashes leaves 3 s in which a power cut still waits |
| Mark one whose disk hangs, or that only the leader cannot hear | It is running, so the loss of two others would then stop a shard that has three voters up |

## The design

The mark is an ordinary recovery mark that names no incarnation, and the return is the ordinary mark that follows. So no entry, message or checkpoint has a new layout.
The previous release would misread it, so it waits for group version 2.

| The judge's log has | The voter counts as recovered | It is waited for |
|---|---|---|
| The mark, not known to be committed | No | Yes |
| The mark, committed | No | **No** |
| Its return, not known to be committed | No | Yes |
| Its return, committed | Yes | Yes |

Four details came from reading the design against the code:

- **Fenced is recovering, and not blank.** Otherwise to remove two dead voters would leave no quorum.
- **An empty entry follows the mark.** The commit index is saved only with entries, so an idle control group would forget in a blackout that the mark was committed.
- **The voter's own word shows that its return was committed,** for the same reason.
- **A checkpoint keeps three marks a server, and coming and going pushed out the one that showed a process to have been replaced.** A run of marks for one incarnation is now kept as one.

## Evidence

`cargo run --release -p wrenfield-model absence`. A leader there may mark anyone away or back at any time, so nothing rests on the 3 s.

| Scenario | States | Loses entries if |
|---|---|---|
| Votes move, with proofs and two faults | 261,137 | |
| A mark, with any number of faults | 504,566 | it is not fenced; an uncommitted return lifts the fence; only a committed return is waited for |
| A mark and a new leader | 461,678 | an uncommitted mark excuses; only a committed mark fences |
| A mark and a move | 5,813,048 | it is not fenced |
| A mark and proofs | 342,625 | it is not fenced |
| A mark and a replaced machine | 180,862 | |

Each rule was then taken out of the real replicas:

| Taken out | The usual random faults, of 400 seeds | With an ambush for the return, of 400 |
|---|---|---|
| The fence | 0 | 40 |
| That the return must be committed | 0 | 15 |
| Waiting for it once a log holds its return | 0 | 3 |

The faults that we already had found none of them, so the replication simulation, the storms and the recorder each have that ambush now. Without the fence, 5 of 12 such storms fail.
With every rule in place, 6,000 seeds of each of the replication simulation's mixes passed.

Our first patch took the fence out of the very function by which a leader knows that it has made the mark. The leader then made one at every tick, which hid half of the losses,
and the recorder saw only a stall.

In the drill, on a crowded machine, in one run:

| `power-cut-amid-maintenance.toml` | |
|---|---|
| Worst second's p99, of which the cut is 5 s | 6.4 s |
| p99 of the reports due in the second of the restart, and in the next | 1.2 s and 0.4 s |
| p99 in the seconds of the mark, and of the return | 0.25 s and 0.26 s, against 0.24 s in calm |

## What still waits

- A server that does not come back from the power cut itself, or that stopped under 3 s before it.
- A reboot while two voters that failed together are absent.
- Two reboots beside a voter that answers, but whose disk hangs.
