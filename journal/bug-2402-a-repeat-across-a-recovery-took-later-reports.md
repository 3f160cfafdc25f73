# Bug 2402: a repeat across a recovery made a restore destroy later reports

Status: partly fixed. It is left of [bug 2341](bug-2341-a-repeated-erasure-took-later-reports.md), and older than its fix. Found by a tester of the latest fixes.

A client erased a van with `all`. The group had an unsafe recovery, the van reported again, and snapshots were taken. The disks went back to them, and the client repeated its call. Both sides served the later report, but a restore from both destroyed it, in 3 runs of 3.

**Cause.** The recovery began a new stretch, so the repeat was logged, with the cut as its `all_before`. A restore gave any such erasure `Reach::All`, which goes by date alone, though its own history had spared the report.

**Fix.** `all` no longer gives that reach by itself. As with any erasure, it means the other side's reports only if it took all of its own history's, or all that the two had when they parted.

**Cost.** By reading, a new call with `all` also spares the other side's reports if its `below` leaves one that both sides have. An erasure is of a van's first reports, so it cannot take later ones and leave that.
One that leaves a report of its own side, or is a closed shard's, now takes the other side's results only up to its `commands_before_ms`, as a call without `all` does.

**Test.** `histories/repeat_across_a_recovery_takes_later_reports.py`.

## A report that only the other side has

With `unshared`, the later report is from after the snapshots. The repeat then takes all that its own side has, and is logged just as a new call would be, so the restore still destroys the report.

That is open, and the fix above does not help. The log would have to say that the call may be a repeat, as `may_be_a_repeat` works out. That was not built.
