# Wrong clocks: a report has a position and a date

## The problem

After a cold start with wall clocks 30 days fast, reports were dated 30 days ahead for good, and `status` said healthy. With retention on,
the same start deleted every report younger than the age, and afterwards kept new ones 30 days too long.

One number did three jobs. [Group time](group-time.md) ended keys, ordered the log for cursors, and was shown as the date. The first two need
it never to go back, and the third needs it to. That entry even lists this as a cost, so it was a known trade and not an oversight in the code.

**Why our checks missed it.** The simulation stepped wall clocks by up to 55 hours around blackouts, but compared no date with true time. It
asked only that a report's date never change. It also excused any early expiry once three clocks had been ahead, or one behind.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Step group time back, in a new era | Key periods, floors and erased seeds never come back down. Cursors would need an era too |
| Slew group time until the wall clocks catch up | It stretches every key's life, and at 10% it takes 300 days |
| Each leader dates by its own wall clock | One wrong clock misdates a shard |
| Never let group time jump: count only running time | Clean, but then every restart parts group time from the date, and a period's keys span any blackout |
| Store only positions, and convert with a table when reading | Segments opened in DuckDB would show wrong dates |
| An offset in the directory | It is relative to group time, so it is wrong after each blackout or leap until the control group commits again |
| **Keep group time as it is, and run a date beside it** | |

The date runs on each server's monotonic clock, and replies to check-ins reset it to what a majority of all servers agree on within a second.
A leader puts the difference from group time in each entry's header, and changes it only when it is 250 ms out. Segments hold the date and
that offset, which is a constant column. Nothing about keys changed, so no key's life can have.

## Retention

Ages by date alone would let a fast majority delete everything, and would let one report dated in the future hold up all that follow it.
Ages by group time alone fall to a cold start with fast clocks, or to one monotonic clock that leaps. So a report expires when both hold:

- The group has *run* for the age since its position. A blackout's length comes only from wall clocks, so it is not counted.
- It, or any later report, is dated that long ago by most wall clocks.

Deleting early now takes a leap and a fast majority together. The price is that a true blackout keeps reports longer by its own length,
counted from the shard's last entry before it.

**What failed.** We first took the start of an era for the only place where group time jumps. Storms of nothing but clock steps, blackouts, pauses and
partitions expired a report early in 1 seed of 700. A blackout with slow clocks had lost 4 s, one cut-off server had kept the old era's true time, and
when they met, both group time and the date made up the 4 s. Now a jump of over a second to the time of any other era, whether it comes from a frame, a log
or the directory, begins an era of its own.

## Evidence

Every storm now holds dates to true time within 750 ms, until it steps a clock, and again 10 s after it has put a bare majority right. Its steps reach
30 days each way, and nothing but that double fault excuses an early expiry. `tests/clocks.rs` in the simulation tells the story for fast and for slow
clocks, and `processes/clocks.rs` tells it with real processes.
