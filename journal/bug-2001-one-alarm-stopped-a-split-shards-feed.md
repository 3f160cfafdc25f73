# Bug 2001: one alarm stopped the feed of a shard that had split

Status: fixed. Found by a tester of readers. It came with the fix of [bug 924](bug-924-a-split-dropped-a-flag-from-the-feed.md), so no release had it.

A shard of 4,000 vehicles had split, in sites 15 ms apart, and one vehicle raised an alarm. `export` exited 1, and `feed --follow` stayed at 1,995 of 4,001 reports, while the group was `healthy`.

**Cause.** If a child had any alarm, the server asked it about each session of the parent's page in turn. Each question takes a quorum, so the page outlasted the reader's patience, and every retry began again.

**Fix.** The child's first answer already lists its flagged sessions, so the server now goes by that. It asks without the reader's limits, since only the whole count shows whether the list has overflowed, and then narrows what it passes on.
If that child has just split in turn, it asks the grandchildren. A leader of 0.2.0 lists nothing, so it is still asked about each session, but 32 at a time.

`answers/one_alarm_stops_the_feed_of_a_split_shard.py` failed without the fix.
