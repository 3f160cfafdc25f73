# A dependable gate

Three of five whole runs of `.ci/run` were refused, each by one to three jobs of about 1,100. For 19 runs of 20 to pass, a job may fail once in 21,000.
No job is repeated, and no limit was eased. [The whole runs](whole-runs-of-ci.md) have a page of their own.

## What refused the last run

One job met bug 3017. The two others were the cases of `answers/export_hides_a_lost_parent.py`, whose logs were not kept.

The script added five servers, slept for 20 s, waited for `healthy`, and chose its victims from shard 0's placement. But replicas move one at a time, and the group
is healthy between moves. With half of all syncs slowed by 100 ms, moves were still going on after 20 s. With the sleep also cut to 2 s, the victims were chosen in
mid-move, a voter that the script had not counted kept the reports, and a step that both cases share failed. That is a race, and it fits. We cannot prove that it was the one.

Our first guess was that bug 3017 had stopped the split. With slow syncs, the split ended in all six runs.

The case was also weaker than it looked. Other shards had voters on the lost servers, and in five runs of six it was one of their losses that refused `export --since`.
It now has one server a site, so that nothing moves, and reads only shard 0.

## Room

Jobs were allotted cores only on paper, and thirty groups synced to the disk that the builds wrote to.

| Option | Verdict |
|---|---|
| Data on a tmpfs | Taken, for reproductions and tests of processes, but for those in `testing/scheduler/on-disk`. A group of seven idle servers takes 15 MB there |
| Confine each job to its own cores | Not alone. Most jobs would get one core for five to ten servers, whose bursts could use 32 before |
| Its own cores, and an eighth of the machine that all share | Taken. No neighbour can take a job's core, and bursts have somewhere to go. 28 jobs run at once, where 32 did |
| Separate cores for builds and simulations | No. Servers use about a quarter of theirs, and the CPU alone takes over 20 minutes. They run under `SCHED_IDLE` instead, on every core |
| Control groups | They need root |
| Two jobs a core | Not until whole runs pass reliably |

These were argued, and not timed against each other: the machine had other work throughout.

The tmpfs changes one thing that cases see. `Rig` puts each server's runtime directory beside its data, and a restart proof is kept only on a tmpfs. So on disk,
`kill` had been a reboot, although the scripts have `power_off` for that. Now the two differ, as the scripts say. On a machine with no large `/dev/shm` they still do not.

The file of costs was 378 commits old, and lacked half of the reproductions. A job with servers now fails if it has no line, and `.ci/shake` adds the lines of new cases.

## Waste

| What | Cause | Change |
|---|---|---|
| The lane `s3` took 1,137 s, and 4,721 s of CPU | The table's story reads every file many times, while a fleet adds about 15 a second. Each read is longer for the files that came during the last, so on a slow store it runs away, towards its deadlines | No objects are added during steps that only read. On a busy disk it had used 1,089 s of CPU and had not reached the purge. It then ended in 120 s, with 340 s of CPU |
| The simulated tests ended 11 minutes after the last job with servers | They were one job, with one share of the idle time among 32 threads. We suppose that a few long tests were left | Each module is a job, longest first, eight at a time |
| Cases built earlier releases themselves, while holding their cores, since only those in `released/` waited for the builds. But every test of processes waited for one | | Just the cases and the test that use a release wait for it |
| Nine scripts each built the vehicle's library from nothing | | They share one build |

We first blamed `s3` on Cargo rebuilding the tests. With its data in memory it took 270 s of CPU, and built nothing. Only a busy disk showed the cause.

The fuzzers' 2,116 s and the tests' 2,831 s go to the compiler. Less optimisation would try fewer inputs or slow every simulation, so they stay.

## Races

`.ci/shake` runs new and changed cases many times, four on two cores. It pauses the script at random, and not the servers: a case may have paused one itself, and would find it woken.

**Copies.** Two scripts copied the disks of running servers, and one did not wait for its signal to take effect. `copy_disk` pauses the server.
An audit hook fails any other copy of a running server's disk, so the mistake shows on the first run.

**Skips.** Thirteen scripts skipped when their set-up went wrong, and a skip passes. All now fail.

| Scripts | What was done first |
|---|---|
| Six with forks, where the restore might keep the wrong side | The side to keep holds nine elections, and not five. Four of them read the term as 0 if no leader answered, and then held too few |
| A gateway during a split, which had to kill three servers between two steps | A proxy asks the shard's leader before it passes anything to those three, and cuts them off at the first step |
| Six others | Nothing. One has 55 s for a cold copy and two backups. In eight crowded runs, the buffers dropped 9,059 packets or more where 1,000 would do, the flushes were seen in the first round of eight, and dates were at most 1.9 s late where 4.5 s is allowed. The upload and the bridges were run once |

**Sleeps.** Six scripts now wait for a backup, or for a restarted server to answer. The wait for a backup was the tightest: 8 s, for one that comes every 5 s.
Most other sleeps let one of the product's timers run out, or give a restarted server 3 s or more for what takes it a tenth of one. They remain.

## What was tried before a whole run

The machine's load was 35 to 90 on 32 cores. Each case was run once.

| Cases | How | Failed |
|---|---|---|
| 108 reproductions, among them one case of each script that kills and restarts a `Rig`'s servers and needs no other build | In memory, with pauses | 0 |
| 120 tests of processes | In memory | 0 |
| 91 other reproductions | In memory, each confined to its own cores and two shared ones | 0 |

That finds what always fails. It says little about one failure in 21,000.

## The check by someone else

The diffs of the changed scripts, the rigs and `.ci/` were read. No test is less strict.

- Each skip became a failure, and no limit was eased. Each sleep that went became a wait for the fact that it stood for.
- `export_hides_a_lost_parent` now needs shard 0's own refusal, which is stricter.
- The table's story keeps every assertion. Its read-only steps no longer have new objects arriving, and the steps with keepers and the purge still do.
- The three lanes of reproductions list all 839 cases, each once. The simulated tests are split by module, and the one test of processes that needs an old release has a lane of its own.
- `second_upgrade` begins on 0.1.0, where it began on 0.2.0. A group from 0.2.0 is still rolled in `finalising_ends_the_way_back.py 0.2.0`, though with no faults.
