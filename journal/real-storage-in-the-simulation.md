# Real storage in the simulation

## The problem

[The simulation](simulation.md) had a disk of its own: 800 lines that kept logs and pieces in maps, and did what we believed storage did. Most of our late bugs
were in the code that it replaced. The worst was that [one flipped bit lost acknowledged reports](damaged-logs.md), which 13,000 seeds could not find, since
a map has no bits.

## The options

Storage is blocking code on about twenty threads, and `raft-engine` is somebody else's. A seed must still replay exactly. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Rewrite storage as state machines, like the server | It would be a second rewrite of the code that we wanted to test, and the engine would still block |
| Real threads, which pass one baton | Each switch is a trip through the kernel, and a seed has hundreds of threads over its restarts |
| Simulate the file system alone, and run each job to its end | No kill or power cut could fall inside a job, which is where the bugs were |
| **Coroutines behind a thin facade** | The code stays as it is. `host` has the shapes of `std`, and goes straight to it outside a simulation |

## What we built

- **Threads** are stackful coroutines (`corosensei`). One runs until it sleeps or waits for a lock, a sync or a peer, so the seed fixes their order.
- **A file** has the bytes that a read sees and those that a power cut leaves. A cut keeps any of the unsynced sectors, and any of a folder's unsynced names. A failed
  sync leaves pages in the cache that the disk will never get, as Linux does.
- **Faults** flip, zero, truncate or delete any file at any offset, or make a page unreadable. Any kind of call on any kind of file can hang, fail, or lose the power.
- **The checks do not trust storage.** A report counts as saved when its bytes are seen in the durable part of a log file, and a piece when its name and every byte
  would survive a cut. At each start, a sound disk must give back every batch that it called synced. A damaged one must remember its last move, or be blank.

The engine was the risk. It keeps a cache and some counters in thread-locals, and has locks that know nothing of coroutines. So recovery and each purge run on a
real thread, while the simulation stands still. That thread's clock is stopped, and it panics if it would wait. The price is that a purge takes no time.

**A few seeds do not replay exactly.** Just after `a1e5f5fe`, seeds 41 to 50 each gave one count of frames in three runs, but seed 40 gave two counts, in five and four of nine runs. Its traces part just after a wipe rewrites the log.
The engine keeps its logs in 128 hash maps, and rewrites them in those maps' order, which is random if two logs share a map. That would explain it, but is not confirmed. So a failing seed that passes on a rerun has not been cleared.

A storm costs 2.7 s of a core (810 s for 300, on a busy machine), against 0.3 s when the simulation was new and its storms were shorter. The profile is flat. Its largest item, at 13%, is
making a Zstandard context for every page that is read.

## Does it find the flipped bit?

We took both guards out of `5e3136a`: the record of synced lengths and the restart proof made nothing blank, and generations shut nobody out.

| Checks | Seeds | Found it | How |
|---|---|---|---|
| All | 1000 to 1199 | 34 | A replica started as if it remembered what it had lost. The first are 1009, 1021 and 1023 |
| The five promises, without the check at each start | 1000 to 1599 | 1 | In seed 1197, a query saw 2 reports after 6 were acknowledged |

The second row is the bug as a user met it. For that, the damaged replica must also meet just the wrong peers. So checking the rule itself, and not only its
consequences, was worth about a hundred times the seeds.

The opposite mistake is to take a torn write for damage, which would make every blackout need an operator. `tests/damage.rs` replays one life of a server
about 700 times, and cuts its power before each write, sync and change of names in turn. With every torn tail called damage, those tests fail at once.

The work found [eight other bugs](bugs-found.md#storage-in-the-simulation).

## What we got wrong

- **Dropping a file's cached pages also undid its truncation,** in our file system and in no real one. A sound log then looked damaged.
- **Checks blamed the server for damage that fell between a write and its sync.** A damaged file now has a shadow, with what it would have held.
- **A piece that was being replaced by its twin counted as absent,** though a power cut would have left one or the other. That was seeds 9001462, 9001545 and 9002904 at `92a87a2`, which pass with only the check mended.
- **Syncing a clean file took as long as any other.** Storage syncs each piece twice, so flushes were half as slow again as on a real disk.
- **Disks of 200 kB were too small to mean anything.** Their reserve was less than one burst of real log. The tests of full disks now size the reserve first.
- **Compaction never finished where syncs took 60 ms.** That was the real code, giving way to the log for five minutes. The simulation's copy had never known of that rule.
- **Three scripted tests had passed by the luck of their seeds,** and failed when only the random numbers moved. One counted answers to queries as log traffic. One showed
  [a real fault](bugs-found.md#storage-in-the-simulation) in the detection of slow servers, and one a gap in what a thief's clock can do, which is listed there too.

## What thousands of seeds found

Each run used new seeds. [Bugs found](bugs-found.md) has the causes.

| At | Seeds | Failed | Mostly |
|---|---|---|---|
| `92a87a2` | 3,000 | 23 | Slow draining, and a write error that was taken for damage |
| `e75c7ca` | 8,000 | 44 | The check of copies itself, and queries that failed just after `healthy` |
| `852b626` | 12,000 | 10 | Three pieces in one site, and voters that never caught up |
| `5fa4c06` | 20,000 | 10 | Six causes, four of them in the servers |
| `0ae4660` | 20,020 | 2 | A stale complaint about the archive, and damage to a log's header that no scrub read |
| `fa9157c` | 20,000 | 3 | That header again, a slow return after a failed disk, and the storm's own disk |
| `6b427a2` | 20,000 | 0 | |

A few hundred seeds were clean at several of those commits. Most of what the later runs found shows once in some thousands, so one clean run does not show that nothing is left.
