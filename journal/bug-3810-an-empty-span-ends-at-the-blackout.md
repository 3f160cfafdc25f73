# Bug 3810: an empty span of dates ends at the blackout

Status: fixed. No report was lost or left out. [The repeated check](the-check-of-0.4.0.md#the-check-repeated-at-d2a1bc8f) found it, in the recorder's run 64545053.

Just after a blackout, a query gave only `since_ms`, and its vehicle had no report from that date on. The page was rightly empty, but its `end` was 177, and the session had 238 reports.
The API says that `end` is the session's count, or the number of the first report beyond the span. Report 177 was the first after the blackout, and was dated 1.2 s before the span.
Two more empty pages in that record had such an `end`, and the judge passed them since they also gave `until_ms`. All three spans began within 1.3 s of the first reports after the blackout, and one was asked for 7 s later.

**The cause,** as inferred for that run. If group time leaps further than the blackout lasted, some dates come twice in the shard's calendar, first among the positions that were skipped.
`DatedRun::find` dropped empty runs from the back first. So if every run was empty it kept the first, which ends at the blackout. It now keeps the last.

A script that asked for empty spans after plain blackouts of five servers did not meet it, in 28 blackouts each of d2a1bc8f and 0.3.0.

**Test.** `answers/empty_span_ends_where_the_clocks_stepped_back.py` makes dates come twice by a step of the clocks. Before the fix, `end` was 10 for a count of 20.
