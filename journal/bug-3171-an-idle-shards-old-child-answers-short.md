# Bug 3171: an idle shard's old child answers a query of lost dates short

Status: fixed. It is what [bug 3170](bug-3170-an-old-child-asked-no-parent.md) left.

On group version 1, a shard had an unsafe recovery, and was split before it saved another report. The lost span then begins where the child's inherited reports end, so the child takes those dates for its own, and a query of them is empty with no error.

A query that goes to the parent does not come back, so we had thought that the child must fetch the parent's spans, with a new command. It need not: **the child finds its answer first, and sends that along.** Each ancestor refuses the query or passes the answer on.

A closed parent can have a recovery too, whose span also begins at its last report and means nothing to its children. Nothing records when a shard closed. But a child began before the end of its first flush, so only a span that is over by then counts, and only a query that begins before then is sent.
That can refuse a query needlessly, if the child had made no flush by the time of such a recovery. It is all confined to groups that began on version 1 and have had an unsafe recovery, and needs group version 4.

The test is `released/lost_span_outlives_old_splits.py idle`.
