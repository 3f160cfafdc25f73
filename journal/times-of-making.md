# When a report was made

**The problem.** Eight hours of driving were dated within 13 s, so an export could not select a working day, and a map showed a seven-hour-old position as fresh.

Only the chosen options were built.

## On the radio

| Option | Why not, or why |
|---|---|
| A date in each report | Four bytes or more, and only as good as the vehicle's clock. It could be later than the arrival |
| The group's time, which a welcome gives | It needs no clock on the vehicle. But it stops in a blackout and can leap, and is unknown before the first welcome |
| **An age, as a step from the last report's** | No clock need be right, and it cannot be after the arrival. An age of 0 is the old format |

A fresh report costs nothing, and a backlog of random bytes a little over a byte a report. A lone report that is late costs 3 bytes or more, since it must be framed.
The unit is a second: a packet's delay is not known more exactly, and a byte then spans two minutes. Ages are rounded so that a date is never too early.

**A clock that starts again at each boot** cannot know how long the vehicle was off. The library goes on from its last report's time, so earlier reports are dated late by that much.

## In storage

A report with an age has a mark in its length, in a forwarded packet, a log entry and a page of the feed. Only an entry that has one is of version 13, and only a part made from such entries has the two new columns.
So a fleet that gives no ages stores exactly what it did, and no gate is needed beyond the welcome's. The table has a null `made_ms` for the other parts.

The first binary form of the feed is unchanged. A reader asks for the second by its media type, since an old server refuses a parameter that it does not know.

## The newest report

An urgent report overtakes a backlog, so the last report is then not the newest.

| Option | Why not, or why |
|---|---|
| Keep each session's newest in its row | The row is exactly one cache line |
| A table of overtaken sessions in the shard's state | Splits, restores and checkpoints would all have to carry it, and a surge would fill it |
| Scan all that was received since the last report was made | That is the whole backlog, for each of 600,000 vehicles |
| **The vehicle points from each packet's last report to the urgent one** | The pointer is stored with the report, and so goes wherever that does. The list makes one more look-up, only for such vehicles |

The vehicle decides which is newer, since it knows exactly, whereas two reports' dates differ by their packets' delays. A false pointer can cost a page 1.4 s of scans, and then that vehicle has `newest_missing`.
