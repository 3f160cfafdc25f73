# Bug 162: a span of dates ran on to the last report, once the clocks had been fast

Status: fixed.

A tester of the core found it. The clocks were a day fast for a few seconds. A query for one millisecond of that time then gave 1,001 reports where one was wanted, and 1,000 for a vehicle that had none there.

Such a date comes twice. The shard answered with all positions from its first coming to its second, whether or not the vehicle had a report at either.

The shard now gives each run of positions apart, and the API leaves out those at the ends that have no report. Each query by time costs one more call to the shard's leader, which changes the format of frames.

A tester then found that the first entry after a step still counted under the dates from before it too, since the two could share a millisecond. A step now begins a new one.

`span_runs_on_after_fast_clocks.py` and `span_takes_in_a_step_of_the_clocks.py` were broken before these fixes, and hold after them.
