# Bug 4244: an `erase --until` in a restored group erased the buyer's reports in the lost history

Status: fixed. Found by a tester of the operator's tools.

The group had been restored from before the sale. When later disks turned up, `left-behind/` lacked the buyer's reports, and a second restore erased them.

**Cause and fix.** As in [bug 4243](bug-4243-left-behind-dropped-the-next-drivers-reports.md). The purge of a lost history's objects in the store goes by the date too, and the question says so.
Besides, the count of the reports that two histories shared left out the last entry that a restore had kept, which misled the guess for erasures with no date.
The new case showed the same slip in the command, in one run of two: a parked van whose last report was that very entry was refused, as in bug 3641. It is now taken.

**Tests.** `histories/second_restore_erases_the_next_drivers_reports.py`, `histories/handover_goes_by_its_date_in_a_lost_history.py`, and `an_erasure_with_a_date_goes_by_that_in_a_lost_history`.
