# Bug 4243: `left-behind/` dropped the reports that `erase --until` had spared

Status: fixed. Found by a tester of the operator's tools.

After a restore from before a handover, `inspect --left-behind` left out the buyer's reports, and the guide then had their disks wiped.

**Cause.** Nothing recorded that an erasure had a date. One that covered all that two histories shared was taken to be for everything, which was a fair guess before `--until`. Bugs 4244 to 4246 are the same guess in other places.

**Fix.** From group version 5 the call has `until_ms`, and the erasure keeps it in `Asked::until`: in the log, in backups, in `endings.jsonl`, and in a restored group. There is one rule. In any other history such an erasure means what was received before that date, and nothing later.
Where dates leave it open, as when a report is missing or the clocks stepped back, its numbers decide, so that erased reports stay gone.
A later erasure that goes beyond that date is now logged even if it has no more numbers, since the first no longer stands for it.

**What was dropped.** To bound it only by its numbers spares a lost history's reports of the seller, and takes the buyer's where that history has fewer of the seller's.

**Cost.** A new field behind version 5. A restore that repeats such an erasure reads the vehicle's part of each segment since that date.
An erasure from before version 5 has no date and is still guessed at. That is [bug 4421](bug-4421-an-earlier-handovers-erasure-has-no-date.md).

**Test.** `histories/left_behind_drops_the_next_drivers_reports.py`, plain and `listed`.
