# Bug 4421: a handover's erasure from before group version 5 has no date

Status: open. It is what remains of [bug 4243](bug-4243-left-behind-dropped-the-next-drivers-reports.md).

A restore or an unsafe recovery that repeats such an erasure may take it for one of everything. It then destroys the next driver's results, and those of their reports that only a lost history has.
That needs sources which are older than the erasure, or a restore before it.

**What was tried.** An unsafe recovery now spares the later results if the erasure took a letter and left some of the survivors' reports, since its own bound on the mail is then known.
In the other cases the record is the same as that of an erasure of everything: the van was silent since the sale, or it reported while the operator was being asked. To guess the other way would bring erased data back.

**Test.** `histories/restore_erases_the_next_drivers_results.py undated`, which is expected to fail.
