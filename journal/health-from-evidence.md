# Health from evidence

## The problem

`healthy` meant that none of a list of known problems had been seen, so every new kind of problem was healthy. The guides told operators to wait for it
before touching the next disk, and doing so lost history. The last column is from runs of five real processes.

| While | `status` said | It now says |
|---|---|---|
| Two servers' history files had been deleted | `healthy`. One more wiped disk lost history | The files are missed and rebuilt within seconds. After the third disk, all 9 sessions read back |
| Two servers had started on damaged history | `healthy`, and the same followed | `healthy` after 1.1 s, by when the damage had been read and repaired. After two more wipes, 5,000 of 5,000 reports read back |
| A leader's flushes hung, and its shard took no backlog | `healthy` | `stalled`, naming the shard and the disk. Such a leader now hands over, and it says `degraded` |
| The store listed objects, and refused to give them | `healthy` | `degraded` in 38 of the first 40 looks, half a second apart (37 in another run), and in all 30 later ones |
| A corrupt object's shard had changed leader | `healthy` | `degraded` in all 30 looks |
| No server had keys | "5 of 5 shards acknowledging" | `stalled`, "0 of 5 shards acknowledging" |
| A disk was about to fill | `healthy`, with no advice | It names the disk while it still has room |

## The choice

Six more special cases would have mended those six. We turned the question round instead: [five claims](../docs/health.md), each of which needs recent evidence,
with a third answer, *unproven*, for when there is none yet. One pure function gives the verdict, and the words of `status` only explain it.
The options below were weighed on paper, except where a figure is given.

| Question | Chosen | Rejected |
|---|---|---|
| Who probes? | Each leader, every 3 s, so that metrics have the evidence too and `status` costs nothing more | `status` itself sending a report. It would need a vehicle's credentials in every shard, and alerts would have had no share in it |
| What does a crash cost? | A whole scrub before that disk counts, with its time stated. A clean stop costs a spot check | Trusting the disk, which is the second row above. Scrubbing after every stop, which would make a rolling upgrade take hours a server |
| How are deleted files found? | Listing the folders, which takes milliseconds | The scrub, which takes days |
| Where is a bad object remembered? | In the manifest, through the log | In the leader, which is the fifth row |
| What do procedures wait for? | `safe-to`, which asks only about the logs that a server holds | `healthy`. An outage of the archive, or one slow server among 480, would have held up every repair |

A probe costs an idle shard one small entry every 3 s, and so one empty flush an hour. All leaders probe at the same moments of group time, so that a server syncs them together.

## What was wrong at first

- **The probe was admitted as a backlog is.** That caught the hung leader, but a surge refuses backlogs by design, and would have paged as a stall. It is now admitted
  as a fresh report is, if there has been room for one in the last half second. How long backlogs have had *no* room is separate evidence.
- **So was the second try.** It called a shard stalled after 30 s with no room for backlogs. In a simulated surge on slow disks, two *idle* shards met that, because their
  leaders were busy flushing for a third. A stall now needs 30 s in which no flush has ended either.
- **A refusal is not damage.** Had an object in cold storage counted as unreadable, `write-off --history` would have offered to give up data that was intact.
- **`--wait` could return on evidence from before the fault.** Leaders believe in a dead server for up to 2.5 s, and an archive is sampled every 30 s. All evidence now carries its
  age, and `--wait` and `safe-to` accept only what is younger than the command.
- **A forecast is a poor fact.** With `degraded` for any disk due to fill within ten minutes, two tests of small disks were still not `healthy` two minutes after their burst
  had ended. The claim now fails at two minutes, and advice comes a day ahead.
- **A forked replica's word was passed on.** It waits for the sound voters, and `status` advised removing them. And `recover`, our first advice for a fork in a log with no leader, does
  not end a real one: rebooted voters wait for the forked one's vote. The advice now goes on to moving its data aside.

## Testing it as a promise

In every storm an operator looks each second (`simulation/src/assessments.rs`). If it is told `healthy` by evidence younger than the last fault, waiting vehicles must get acks and a
query must be answered. If it is told that two disks may be lost, or that a server may be wiped, the bytes on the simulated disks must bear that out. Each storm must also end `healthy`.

Eight bugs were planted in one throwaway build, and each was run through seeds 0 to 39. With none, all 40 passed, and held 639 looks to their word.

| Planted bug | Storms that failed |
|---|---|
| A crashed server's disk is trusted unread | 7 |
| Evidence is taken to be new | 5 |
| Missing pieces are ignored | 4 |
| An unreadable archive is ignored | 4 |
| Full disks are ignored | 3 |
| `safe-to wipe` ignores history | 2 |
| Lagging voters are ignored | 1 |
| Listings miss deleted files | 0, and 1 in an earlier build. Scrubs in a storm come every 10 s, and find them first. A scripted test catches it |

**The first version of the check missed the crash, the archive and the full disks in 60 seeds each.** Faults come so fast that a verdict was seldom older than the last, so each storm now ends
with one quiet fault, left for 25 s. Even then it missed them: queries were answered from the cache, a vehicle that had been told to wait sent too little to count as unanswered,
and the flipped bit was in a header that any start reads.

The check also found a fault that was not in the verdict. An outage's failures lengthened the wait after a garbled upload, so the archive stood still for over a minute after the store was well.

Not measured: the cost of the probes and of `status --wait` at 480 servers.
