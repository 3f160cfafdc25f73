# Bug 650: with every clock slow at a restore, a read by date is short

Status: fixed as far as anything can know. It was what [bug 278](bug-278-a-restore-shares-a-slow-clock-with-its-store.md) left.

The operator's clock, the store's and the new servers' are all behind the lost group's. The lost span ends at the new servers' first entry, so a read of a later, lost report was answered with nothing, and no error.

The new group's inputs are then just those of a right restore at an earlier date. Only two things can ever tell it otherwise: a vehicle, and the mending of the clocks. So there are two rules.

1. **A session's span stays open until its vehicle has reported.** That compares positions. A vehicle that lost reports raises an alarm before it saves another, and its answers are flagged from then on.
2. **When the clocks step forwards, the span grows** to the date that they would now give the first entry. It still never shrinks. This changes how entries are applied, so it needs group version 2.

| Option | Why not |
|---|---|
| End the span an hour after the last backup, which is when the next was due | A paused or failing archive has no such bound, and a prompt restore would refuse everyone's new reports |
| Keep a silent session's span open for ever | A vehicle that was scrapped, or has yet to send anything, could never be asked about by date. It is open for 30 days' dates. `restore` refuses a clock that is behind a backup, so a slower one needs 30 days with no backup |
| Keep the feed's span open until every vehicle has reported | Some never do |
| Grow the span by each later blackout too | A restart with mended clocks looks like a long blackout. But after every honest one, reads that had worked would be refused |

The cost is that a query by date of a parked vehicle needs `--skip-lost` until that wakes. A spell of fast clocks also lengthens the span for good.

What is left has no witness. Until the clocks step, or if they were mended in a blackout, only alarms warn the feed and exports. Firmware of 0.1.0 raises none, so once it has reported, its queries rest on the second rule too.

`histories/restore_with_every_clock_slow.py` was answered short at three of its four steps without the fix.
