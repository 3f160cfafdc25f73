# Running out of disk

A server [stepped out of service](outliving-a-failed-disk.md) when its disk was nearly full. That is right for one disk, and it was all that
we had tested. But a shard's replicas fill at the same rate, so one busy vehicle took five servers out together. `query` and `export` then
failed, and `retain` and `add` hung, because the control group's replicas had left with their servers. The planner knew nothing of space
either, so the repair of one full server could fill the next. The simulation's disks had no size, so it could show none of this.

## Who decides to refuse

| Option | Why not |
|---|---|
| Each receiver refuses when its own disk is low | The receiver's disk is not the one that is written |
| A shard refuses when *any* voter is low | One runaway log file on one machine would stop five shards. A dead server stops none |
| A shard refuses when it lacks three live voters with room | Chosen. It is the ack's own promise, applied a little early |

The level rides in every frame's header, so a leader needs no message and no control group to know it.

That choice leaves the first two disks to fill while the others go on. If they stepped out of service, they could never apply the entry that
lets reports expire, so `retain` could not mend them. Instead the leader stops sending them entries, and they stay in service, receiving
packets and voting in the control group. A replica that gets no entries cannot learn what has expired, so it fetches the checkpoint every
5 s while retention is on. We first meant to have a full follower drop entries itself. But it cannot know whether the shard can do without
it, and if something else had filled all five disks, not even `retain` would have committed.

## What counts as free

Free space as the filesystem gives it is too hopeful: each memtable is in the log already, and is about to be written again as a segment.
That is up to 160 MiB on a server that is keeping up, so it is subtracted. The log also kept 192 MiB of files for reuse, which on a small
disk was all of it, and purged only as more was written. It is now a sixteenth of such a disk at most, and is purged after each flush when space is short.

The forecast uses the growth of the data directory, not the fall in free space. On a developer's machine any compiler would otherwise
predict doom. The alert watches both.

## Placing by space

Check-ins carry free space and each replica's size. The planner counts the copies that are under way, or five repairs would each see the same
free space. It moves a replica off a disk with under 10% free only to one that will keep 20%, and never onto one that it would crowd, so
nothing moves back and forth. A repair is less choosy: it takes any disk that keeps seven reserves, since a fifth copy is worth more than tidiness.

At first the planner and the copier had the same threshold, six reserves. More seeds of the simulation found the gap: a disk just above it had no
room for the file that it lacked, and yet was not crowded, so its replica was never repaired and never moved. The planner now acts a reserve earlier.

## A replica is more than its history

At `fd2a5f1`, `a_group_at_its_capacity_resumes_after_add_and_loses_nothing` failed once in six runs. One shard's move had not ended, and the
others had each taken only one of three new servers. We did not reproduce that run, but `status` showed in passing runs how it comes about.
The shard had 28 MB of reports and had not flushed, so by its segments it took no room. A server that it left then seemed to have room for it,
and was given it back, and became full. In one run it was given back to three old servers in turn within ten seconds. A full newcomer is sent no
entries, and newcomers become voters together, so once no other old server seems to have room the move cannot end.

| Change | Why |
|---|---|
| A replica's size includes its memtable twice | That is what it costs a newcomer: once in the log, and once as the flush that is allowed for |
| A full server with no replacement gives its slot back to one that was leaving | Sizes are estimates, and other things fill disks. The other newcomers can then become voters |
| Replicas leave a low disk as a repair, which they did only when it was full | Shards refuse reports at low, so such a disk may never become full. Each shard waited its turn behind the move that was stuck, since an improvement does |

## A test that was wrong

The story in which a full group is mended by `add` first added three servers, and then demanded five current copies. With only three disks
that have room, that holds only if the old ones happen to stop short of full: 4 seeds in 24 failed. It now demands every ack after three are
added, within the same time, and five copies after two more. A second reader agreed that it is no weaker.

The story of a repair that waits for room gave disks half as much again as they held. In some seeds that left no room for even the small shards,
so one added server could not be enough. They now have room for those, and still none for the largest.

## The last reserve

On two busy cores, at `59d1cba`, `a_group_at_its_capacity_refuses_reports_answers_queries_and_resumes_after_retain` failed. One server of five used up its last
reserve and took itself out of service. The others applied `retain` and resumed, and nothing was lost. But a server that is out of service applies nothing, so retention
could not free its disk, and it stayed out. We did not reproduce that run. By reading, a memtable is allowed for once, while a holder of parity may write it twice, as
its own piece and then as a whole copy. The reserve on that 64 MiB disk is 3 MiB, far less than one flush.

| Option | Why not, or why |
|---|---|
| Stay in service below the reserve, and only stop growing | To follow the log or to save a checkpoint is to write, so it fails when there is no room at all |
| Keep a ballast file, and delete it in an emergency | Whatever filled the disk takes that room too |
| **While out of service, fetch the peers' checkpoints, and delete what they show to have expired or been archived** | Chosen (`storage/src/outage.rs`). It writes nothing |
| **Write no pieces that would take the last reserve** | Chosen as well. Otherwise a server that came back could replay its log, write the same flush, and stop again. The log keeps those reports, as it does until any seal |

Only the last two were built. A server that is out does not delete pieces that have merely moved elsewhere, since it cannot ask a leader whether that is safe.
With neither retention nor an archive, room must still be made by hand.
