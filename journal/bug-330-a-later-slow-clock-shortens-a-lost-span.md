# Bug 330: a later spell of slow clocks undid the fix of bug 278

Status: fixed. Found by a tester of the fix of bug 278.

After a restore by a slow clock, the lost span was rightly refused. The new servers' clocks were then 20 minutes behind for 10 s. From then on, a query by date of an acknowledged, lost report was answered with nothing and no error.

The span ended at the earliest date of any entry, so that mending a start with fast clocks would shorten it. One entry dated before the restore, however much later it was written, took away all that bug 278 had added.

The span now ends at the date of the first entry. Only a step of the clocks to a date between the restore's and that end moves it. A step to before the restore does not, and nor does running on from there.

It costs this. If the new servers start with fast clocks, and the clock under `restore` was still ahead of the true date when they are mended, reads by date are refused up to the fast date until the clocks next step. No format changes.

Clocks that are wrongly set back to just that stretch, between the restore and the new servers' start, look exactly like fast ones being mended. They still end the span early, as clocks that are slow from the start do. That is [bug 341](bug-341-clocks-that-are-set-back-end-a-lost-span-early.md).

The fix of that bug replaced this rule and its test: [no step moves the end](lost-spans.md).
