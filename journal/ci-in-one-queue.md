# CI in one queue

## The problem

`.ci/run` took 33 minutes on 32 cores. It ran the tests of processes, then the examples, and then 357 reproductions, ten at a time. Those mostly wait:
for an election, a backup, or a timer that must be seen not to fire. The aim was 15 minutes, with no check dropped or weakened.

## What it costs

These are from one whole run of a fresh clone of 0703aeda, with the new queue. Other work held the machine's load between 130 and 290, so its times
on the clock are too long, and its 41 minutes say nothing. The programs were built without debug information.

| Work | Jobs | CPU, s | Time on the clock, summed, s |
|---|---|---|---|
| Reproductions | 371 | 3,980 | 15,980 |
| Tests of processes | 262 | 1,800 | 5,750 |
| Other checks with servers, and the short Rust tests | 12 | 1,820 | 1,690 |
| 400 storms | 1 | About 6,700 | |
| Scripted simulations | 1 | 3,040 | |
| Builds | 4 | 3,140 | |
| Lints, models and fuzzers, with their builds | 7 | 3,390 | |

The storms were stopped after 4,320 s of CPU. Their figure is from 8 seeds, at 17 s each.

That gives two floors on 32 cores. All the CPU is 24,000 s, or 12.4 minutes. The jobs with servers, at one a core, take 12.2 minutes once the program is
built. The two overlap, so we expect about 15 minutes. That is arithmetic: no run on a quiet machine has been timed.

A second run, of f2c9bf23 with its dependencies already built, had 712 jobs and took 25 minutes at a load of 100 to 340. Its jobs with servers ran
up to 32 at once, and had ended after 18 minutes. None of them failed for its timing. Its 400 storms took 5,240 s of CPU.

On 2 cores the CPU alone is 3.3 hours, whatever the schedule.

## What each change gains

The gains are worked out from the table.

| Change | Gain |
|---|---|
| One reproduction a core, and not one to three cores. They use a quarter of a core on average, and 1.2 at most | From 26.6 minutes to 8.3 |
| One queue for all jobs with servers, longest first, with each test of processes as a job | No stage waits for the slowest job of the one before. Three tests of full disks take over 2 minutes each |
| Each lane names what it needs, so reproductions begin once `wrenfield` is built | They no longer wait for 1,100 s of CPU that builds the tests |
| `cargo-deny` is built unoptimised, and both installed tools are cached outside the clone | Up to 350 s of CPU on a machine's later runs |

Work that only computes stays out of the queue, at the lowest priority. `nice` alone is not enough: each job is a session, and Linux may share the cores
between sessions first. So `/proc/self/autogroup` is set too. The price is that on a machine with other work, CI's builds get a tenth of a share.

`cargo test --workspace` still runs, as the README gives it. Cargo would run its programs one after another, so a runner sets the two longest aside
for lanes of their own.

## What we did not do

- **Forty jobs at once** would lower the second floor to 9.8 minutes, but not the first, and they all sync to one disk.
- **`cargo-nextest`** can weigh the Rust tests, but not the reproductions, which are two thirds of the waiting. Two queues would not know of each other.
- **Replace the 205 fixed sleeps.** They total 23 minutes, which is 43 s at 32 at once. Many show that something does not happen, and have no condition to wait for.
- **Run the storms in the profile `simulation`.** They are the largest cost, but that profile has no debug assertions.

## What the crowded run found

A crowded machine is a good test of waits. Of 645 jobs with servers, one failed for its timing.

- Bug 208's case took the store away while a server was writing, which made the folder again. The script then could not put the store back. It now discards
  what is below the mount point, as mounting would hide it.
- [Bug 400](bug-400-a-stand-in-spoke-for-a-stopped-shard.md), and a module that was missing from the server's table of layers.
- Two simulations of overload failed with the symptoms of [bug 107](bug-107-three-overloads-outlast-their-causes.md).

## The package

Unpacking a package tests neither its dependencies nor its scripts. So `packaging/check-install` makes a minimal Debian in memory, installs the package
with apt, and runs five servers there, which takes about 35 s of CPU. It runs the unit's command as the unit's user, but not under systemd.
The container recipe has never been built, for want of an engine.
