# Bug 3150: a date that followed a wrong one aged the reports that waited

Status: fixed. Found by a tester, with the C library against real servers.

A tracker's clock has no battery, and starts each boot at the date of its build. It pushes, reboots, gives that date again, and then gives the true one from GNSS. The first boot's reports were dated 30 days early, though the header says that a jump between two calls ages no report.

**Cause.** A date behind the last report counted as none, so the next was taken for the boot's first, and its jump for time spent off.

**Fix.** Only a boot's first call can say how long the vehicle was off. A tracker whose battery has just gone flat now has its backlog dated late by one spell off. Its calls are the same as the other's, and only late keeps [the bound](made-ms-is-a-bound.md).

A setting that flash had refused to store was also tried again only at a push. Each date now tries it too.

**Test.** `nor_does_one_that_follows_a_date_behind_the_last_report`. The random lives had missed it, since their dates before a flat battery were never set afterwards.
