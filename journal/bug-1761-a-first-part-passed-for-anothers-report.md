# Bug 1761: a gateway's first part passed for another's equal report

Status: fixed. Found by a tester of the fixes.

The part was lost on its way, so the gateway left no stop when its vehicle was taken away. It claimed the session once that came back, and its repeat was then `saved` by a tracker's report with the same bytes. It is what the fix of bug 1711 left.

A gateway's first call for a session that has reports now leaves a stop at 0, so that none of those passes for its own.

The test is `gateways::a_first_part_that_never_came_is_not_taken_for_anothers_equal_report`.
