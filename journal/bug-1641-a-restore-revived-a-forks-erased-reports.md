# Bug 1641: a restore revived reports that a fork had erased

Status: fixed. Found by a tester of restores.

A van was erased after a return to snapshots, when it had few reports. A restore kept the other side, which had 20 more from before the erasure, and those could be read.

It has the cause and the fix of [bug 1640](bug-1640-a-restore-erased-later-reports.md). An erasure that spared some of the reports which both sides have was not of all, so that still goes no further than its number.

The case is `histories/erasure_across_forks.py later`.
