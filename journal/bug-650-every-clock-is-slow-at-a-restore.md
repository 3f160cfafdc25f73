# Bug 650: with every clock slow at a restore, a read by date is short

Status: a limit. Such a read is refused or [flagged](flagging-what-nothing-can-know.md), but not always refused. It was what [bug 278](bug-278-a-restore-shares-a-slow-clock-with-its-store.md) left.

The operator's clock, the store's and the new servers' are all behind the lost group's. The lost span ends at the new servers' first entry, so a read of a later, lost report was answered with nothing, and no error.

The new group's inputs are then just those of a right restore at an earlier date. Unless the store has a later footprint, only two things can ever tell it otherwise: a vehicle, and the mending of the clocks. So there is a rule for each, and a third for when neither has spoken.

1. **A session's span stays open until its vehicle has reported.** That compares positions. A vehicle that lost reports raises an alarm before it saves another, and its answers are flagged from then on.
2. **When the clocks step forwards, the span grows** to the date that they would now give the first entry. It still never shrinks. This changes how entries are applied, so it needs group version 2.
3. **Every read by date that begins in the 30 days after the span says so,** with `follows_loss_ms`. That asks nothing of vehicles or clocks, so it holds for firmware of 0.1.0, after `clear-alarm`, and if the clocks were mended in a blackout.
   An export keeps it in the file's metadata, since a missing report has no row to flag. In the table, an alarm's gap covers those days too.

| Option | Why not |
|---|---|
| End the span an hour after the last backup, which is when the next was due | A paused or failing archive has no such bound, and a prompt restore would refuse everyone's new reports |
| Keep a silent session's span open for ever | A vehicle that was scrapped, or has yet to send anything, could never be asked about by date. It is open for 30 days' dates. `restore` refuses a clock that is behind a backup, so a slower one needs 30 days with no backup |
| Keep the feed's span open until every vehicle has reported | Some never do |
| Flag the feed only once an alarm shows that the span is too short | An alarm has positions and no dates, so it is the same after a restore with right clocks. The guide also has the operator clear it |
| Refuse reads by date while there is an alarm | After every honest restore, each parked vehicle that woke would fail the fleet's exports |
| Refuse a read that begins after the servers' own date | It stops working once the group has run for as long as its clocks are slow, and `feed --since` may rightly wait for a date |
| Grow the span by each later blackout too | A restart with mended clocks looks like a long blackout. But after every honest one, reads that had worked would be refused |

The cost is that a query by date of a parked vehicle needs `--skip-lost` until that wakes. A spell of fast clocks also lengthens the span for good. After an honest restore, the commands print a needless warning for 30 days' dates.

What is left has no witness. Until the clocks step, the feed and exports exit 0 with the flag, and the table's `gaps` has the later dates only while alarms stand.

`histories/restore_with_every_clock_slow.py` was answered short at three of its four steps without the first two rules. Its case `refusal` is expected to fail, and shows what is left.

**A witness that we had missed.** `restore` compared its clock only with the backups, which are an hour apart and stop in a pause. Footprints are a minute apart, and go on. It now refuses a clock that is behind one of those too, as the case `footprints` shows.
So while the store took writes, only the last minute's reports can be dated beyond the span.
