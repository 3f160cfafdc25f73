# Bug 52: reports that were saved after a restore were called abandoned

Status: fixed. Found by the review of 7bb62ac.

While the segment that had a vehicle's new reports was briefly out of reach, a query for them was refused with 410, as if they were gone for good.

A lookup gave the first obstacle that it met, which was the lost history before them.

It now says that reports are lost only if every other segment that might have them could be read. Otherwise the caller tries again. It costs nothing.

`reports_that_are_out_of_reach_are_not_called_lost_because_earlier_ones_are` shows it. `saved_reports_called_abandoned.py` does so with real processes, but depends on timing.
