# Bug 873: a restored group acknowledged a lost report

Status: fixed. Found by a tester of restores. A van erased the only copy.

**Cause.** The running hash was changed only for unarchived positions.

**Fix.** It is also changed for every session that may have a report in a part which this restore loses, or finds garbled. A van may have missed any
number of acks, so that holds even if its last report is sound. The cost is that such a van sends its saved reports again, under new numbers.

**A wrong guess.** The first fix counted every part that the manifest lists as lost. But each restore ends with a lost flush, which stands for reports that
nobody counts. So a second restore renumbered vehicles that had lost nothing, and two simulated tests failed.

**Test.** `testing/reproductions/sources/held_report_*.py`.
