# Bug 343: restarted snapshots hide a lost server

Status: fixed. Found by review of the fixes of [bug 323](bug-323-the-copies-had-followed-a-lost-server.md) and [bug 340](bug-340-stopping-the-lost-server-got-past-the-refusal.md).

Most servers go back to snapshots, and follow one that has kept its disk of the lost history. The snapshots are then started again. By reading, `restore --in-place` succeeds, and reports that the copy had may be unreadable until every disk is put back again.
By reading, the same can happen if the lost server was booted with the snapshots, and is stopped or emptied before the restore.

We tried two signs, and both are in the command: the lost server's own eras, and the age of the era that the snapshots have joined. Each compares an era with how long a process has run, so a restart ends it.
The disks then say just what those of a sound group say after two blackouts. Nothing that the command can read says in which era the copy was taken.

We did not try having the operator name that era, or having each disk save that it had joined an era late. The second would change the log's format, and every server that misses a cold start does the same.

## The harm was real

Our first script left the lost server down. `restore` waited for it, and the script took that hang for a refusal. With the server started empty, a review saw `restore` exit 0 and all five vehicles' queries time out, in six runs of six.
The snapshots' logs listed the lost history's segments, whose pieces only the lost disks had.

## The fix

We added no third sign. Before it opens the group, `restore` asks for the thing that matters: each leader's census must show no unreadable segment (`cli/src/commands/restore/disks.rs`).
If one is unreadable and every holder has answered, it refuses, and the group stays shut. If a holder is silent for 60 s, it refuses too.

| Option | Why not |
|---|---|
| Poll `status` for 10 s, as a first sketch did | It held in two runs of two, but a slow census would pass for a clean one |
| Go back to the copy's own manifest | The snapshots may already have deleted its pieces. That needs a restore which reads disks as sources |

Snapshots that took only entries from the lost server still pass. The group then keeps more than the copy had, and all of it is readable.

`lost_server_is_stopped_before_the_restore.py` expects this refusal. With `restarted` it puts every disk back, and with `given-up` it runs `unsafe-recover --history`. Each then reads every vehicle.

## It came back with restores from disks

Once `restore` read disks as sources, that refusal was gone. Four copies that were booted beside one later disk cost the van up to 16 of 54 reports, in five runs of eight. The case `fed` was then changed to accept that loss.

No piece had been deleted. The copies had those reports only in their logs, and each dropped its log to install the later disk's checkpoint. That checkpoint listed them as durable, on disks that no longer had them.

Now a replica first saves its own checkpoint and log as one file, `*.overtaken`, and `restore` replays that as one more replica. The file goes once the disk has its pieces of those flushes, or they are archived, expire or are purged.
It costs one write of the log's unflushed entries before each catch-up by checkpoint. A disk with no room goes without it.

| Option | Why not |
|---|---|
| Install no checkpoint until its segments are readable | A shard that has lost history could never catch a replica up |
| Write the reports as pieces that no manifest lists | A piece does not say which fork it is of. A checkpoint and a log do, so the restore needs no new rule |

The case `fed` of `histories/restore_from_disks.py` is as it first was, and held in eight runs of eight. `sources/overtaken_log_is_deleted.py` shows that the file goes.
