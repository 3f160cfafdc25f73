# A thousand servers

We ran the simulation at 1,000 servers to see whether the control group still works. It did at the first try, and
[the figures](the-first-version-measured.md#at-1000-servers-in-simulation) are in the documentation. We had expected check-ins to be its burden. They
are 920 frames and 55 kB a second each way. Two other things were far larger, and both fell on the control leader, which also carries reports.

**Planning took 90 ms of every second**, to find that nothing should move. For each of 5,000 slots it sorted all 125 sites. It now orders the sites
once for each home and stops at the first that will do, which takes 9 ms. It also plans only when the directory or the set of servers present has
changed, so a calm group does not plan at all.

**The leader handed out the directory itself.** The design has it spread from peer to peer, but every server checks in once a second, sees the
new version on the reply, and asks whoever showed it. A server now gives at most 8 copies in 200 ms. Those turned away ask the next peer that shows
a later version.

| Sent by the busiest server, MB a second | Before | After, two runs |
|---|---|---|
| While founding | 18.0 | 1.6, 1.3 |
| While a dead site is replaced | 9.4 | 2.1, 1.3 |
| That replacement, the 10 s of waiting included | 14.25 s | 13.5 s, 12.75 s |

## While it grows

[Growing to 1,000](placement.md#to-a-thousand-in-simulation) changes the directory all the time, since each split takes several versions. The leader proposed the next as soon as the last
was applied, and every server asked for up to five a second, each to be decoded, checked and synced to its disk. After a directory of 20 kB or more, the leader now
lets changes gather for a time that grows with its size, up to a second (f6e9703). A change that comes alone does not wait.

| From 65.75 s to 77.75 s of seed 1 | Versions | Open shards |
|---|---|---|
| Without the pause | 117 | 72 to 204 |
| With it | 13 | 74 to 264 |

Handling directories is still about half of that simulation's time while shards split.

## Left as it is

- Each version is the whole directory, in the control group's log, on every link and on every disk. That keeps gossip to one rule, take the later,
  and at 480 servers it is 48 kB. It is what would give out first in a much larger group. Differences were reasoned about and not built.
- Shards report their finished moves one by one, so a dead site makes 7 to 14 versions where two would do.
- The first control leader commits a version that differs from the founding file only in its number, and everyone copies it.

## At 5,000 shards

The first point above no longer holds for links. Three things grew with the whole group, and each now has its own remedy.

| Cost | Remedy | What lost |
|---|---|---|
| Each version went whole to every server | The asker lists its last four directories, and gets the new one compressed against one of those | A list of changed shards needs code for every field, and a digest to show that it is exact. Hashes of 128 groups of shards need no history, but a dead site touches most groups |
| The control leader planned on its loop | With over 128 logs a plan is a job. It is followed only for logs that have not changed since, and not at all if the members have | To demand an unchanged layout would starve it while moves settle |
| Each backup held the layout | From 16 kB it is stored by hash, in two copies, which about 16 backups a round read back | Deleting unused ones races with a backup that is on its way, so none is deleted |

```sh
cargo run --release -p wrenfield-simulation --example large 125 5000
```

One seed, of a development build on a busy machine. The 1,000 founding shards were split in two rounds of 1,000, each taking 8.25 simulated seconds and 8 versions. The directory then had 353 kB.

| | Median server receives, kB a second | Control leader sends |
|---|---|---|
| The second round of splits | 48 | 2,921 |
| Idle | 27.5 | 148 |
| Adding a server: 2 versions, which all had in 1.25 s | 26.6 | 2,726 |

So a change is lost in a server's usual traffic. One whole copy would have added 280 kB a second, by arithmetic; we did not run it without patches. The control leader's figure is mostly its own log, whose entries are still whole.
A plan with nothing to move took 16 ms, and the copy of the layout that the loop makes for it took 5 ms.

**That run was stopped there,** to free the machine, so a dead site's replacement and the round of backups were not shown at this size. Tests cover the first at 132 servers, and the second at 10.
By arithmetic, a round of backups writes 0.7 MB of layout in place of 1.7 GB.

It also showed that each repeat of an operator's `split` made the control leader weigh every shard again, which was all of a profile's samples. A repeat now does nothing.
Every server still decodes, checks, copies and saves each version whole, which is most of the simulation's time while shards split.

## The rest of that run

The same command ran again, in a development build, for 45 minutes of one core. It repeated the figures above to within about an eighth.

| | Took | Versions | Median server receives, kB a second | Control leader sends |
|---|---|---|---|---|
| A dead site's replacement, with its 10 s of waiting | 14.25 s | 8 | 28.7, against 27.0 when idle | 1,038 |

The simulation itself then ran out of mappings for its threads' stacks, as 5,000 leaders all turned to the store. Stacks beyond the first 20,000 now come from the heap, and the backups come earlier in the run.
In a second run, a round of backups ended with 5,000 files of 3.8 MB in all, and two layouts of 0.7 MB.

**Unused layouts are now deleted.** Only the backups of one day of group time share a layout, and a backup's name shows its day. A day's layouts go once it has no backup, and every shard's latest is over a day later.
So one listing decides, and no new backup can name what is being deleted. To read every backup for the hash that it names would take 5,000 large reads, and would still race with one on its way.
A unit test holds the rule. No simulation lasts for the two days that it takes to apply.

**A split still copies every session while reports wait.** The cure is to copy before the close, and then only what changed. But [the model](the-model-of-splits.md) lets a child import only from a parent that has closed,
and the rules for recoveries were checked on that footing, so the model must change first. It was not built.
