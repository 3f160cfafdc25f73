# Bug 922: an empty span of dates gave too high an `end`

Status: fixed, but for two rare cases. Found by a tester of readers.

The search for a span's first report stopped at the span's last flush. If it found none, it took the first report in memory, so a reader that went on from `end` skipped all between.
The search now runs on to the session's last flush. It stops before history that has been given up, or a loss outside the span would refuse the query for ever.
So `end` can still be too high in two cases: such a loss lies between an empty span and the next report, or the clocks leapt over the whole span. The test is `empty_span_gives_a_wrong_end.py`.
The leap has an open case, `span_that_the_clocks_leapt_over_gives_a_wrong_end.py`.
