# Bug 1303: 0.2.0's `erase` left a vehicle's results

Status: fixed. Found by a tester of the core.

**How it showed.** After finalising, 0.2.0's `erase` exited 0 for a van that had results and no report, and the results stayed.

**Cause.** Since bug 906, a call with no date and no new report was taken for a repeat, even if the van had never been erased.

**Fix.** It is a repeat only if the shard has a record of such a call. A first one takes all results and held commands, and leaves a record.

**A second erasure.** If the van was erased before and has not reported since, 0.2.0's call is the same, byte for byte, as a repeat of the earlier one. So it must spare later results, but it need not say that it succeeded.
A call with no date that leaves a result or a held command now gets 409, which says to use today's `erase`. The cost is that a true repeat gets that too, if a result has come since the first.

**Tests.** `commands::a_first_erasure_without_a_date_or_a_report_takes_results_and_its_repeat_does_not` in the simulation, and `mailboxes/second_erasure_takes_a_result.py`.
