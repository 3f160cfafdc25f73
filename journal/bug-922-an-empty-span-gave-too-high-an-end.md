# Bug 922: an empty span of dates gave too high an `end`

Status: fixed. Found by a tester of readers.

The search for a span's first report stopped at the span's last flush. If it found none, it took the first report in memory, so a reader that went on from `end` skipped all between.
The search now runs on to the session's last flush. It stops before history that has been given up, or a loss outside the span would refuse the query for ever.
From group version 3 the shard says when it has stopped so, and the server that was called then bisects the session's numbers. A span that the clocks leapt over is sought where they leapt.
The tests are `empty_span_gives_a_wrong_end.py`, `empty_span_before_a_loss_gives_a_wrong_end.py` and `span_that_the_clocks_leapt_over_gives_a_wrong_end.py`.
A first form of that let a span that ends before it begins, which only a lying peer sends, overflow. `no_message_from_a_member_crashes_a_server` caught it.
