# Bug 1460: the check of old disks missed a hole in history

Status: fixed. Found by a tester of bug 1061's fix.

A restore kept 1 of 21 reports, and said so, but `inspect --left-behind` passed the disks that had the rest. It knew only of reports that were lost from the end.

It now passes no disk after a restore that named any history as lost. It does not work out which disk has that.

The case is `histories/left_behind_misses_reports.py`.
