# Bug 2402: a repeat across a recovery made a restore destroy later reports

Status: fixed. It is left of [bug 2341](bug-2341-a-repeated-erasure-took-later-reports.md), and older than its fix. Found by a tester of the latest fixes.

A client erased a van with `all`. The group had an unsafe recovery, the van reported again, and snapshots were taken. The disks went back to them, and the client repeated its call. Both sides served the later report, but a restore from both destroyed it, in 3 runs of 3.

**Cause.** The recovery began a new stretch, so the repeat was logged, with the cut as its `all_before`. A restore gave any such erasure `Reach::All`, which goes by date alone, though its own history had spared the report.

**Fix.** `all` no longer gives that reach by itself. As with any erasure, it means the other side's reports only if it took all of its own history's, or all that the two had when they parted.

**Cost.** By reading, a new call with `all` also spares the other side's reports if its `below` leaves one that both sides have. An erasure is of a van's first reports, so it cannot take later ones and leave that.
One that leaves a report of its own side, or is a closed shard's, now takes the other side's results only up to its `commands_before_ms`, as a call without `all` does.

**Test.** `histories/repeat_across_a_recovery_takes_later_reports.py`.

## A report that only the other side has

With `unshared`, the later report is from after the snapshots. The repeat then takes all that its own side has, and is logged just as a new call would be, so the restore still destroys the report.

Four fixes had each added a guess at whether a call was a repeat: from its date, from the blackout's, and from what it took. The log could not say, because a shard with no mail dropped the call's date.

**Second fix.** From group version 4, an erasure records the date that its call gave. With `below`, that names the call, and no clock is consulted.

- A shard logs each call for all of a van's reports once, even if it finds nothing.
- A restore takes an erasure for a repeat if either side had the same call before, and it adds no number. It then means only its numbers. That covers a first call which only the other side has.
- `wrenfield erase` says that its call is new, so it is logged only if a blackout has come since the van's last erasure. To log each would make every repeat of `erase --now` purge again.

**Cost.** A client's new call that finds nothing costs a purge.

**Limit.** A call with no date, or after a first call from before group version 4, is known only by its `below`. It is taken for a repeat, since the other mistake destroys reports. `wrenfield erase` is never taken for one.
