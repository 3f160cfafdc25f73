# Bug 3171: an idle shard's old child answers a query of lost dates short

Status: open. It is what [bug 3170](bug-3170-an-old-child-asked-no-parent.md) leaves.

On group version 1, a shard had an unsafe recovery, and was split before it saved another report. The lost span then begins where the child's inherited reports end, so the child takes those dates for its own, and a query of them is empty with no error.

A query that goes to the parent does not come back, so the child cannot just ask about later dates too. It would have to fetch the parent's spans once, with a new command.
The test is `released/lost_span_outlives_old_splits.py idle`.
