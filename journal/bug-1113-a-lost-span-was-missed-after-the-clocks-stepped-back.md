# Bug 1113: reads of lost dates were empty, if the clocks were put right before an unsafe recovery

Status: fixed in part. Where no witness is left, only reads that begin within 30 days have [a flag](flagging-what-nothing-can-know.md), as `known_issue_1113_...` shows. Found by a tester of readers' clients.

As in bug 1105, the span was dated by its two ends. It now covers every date between them, so it may also refuse some dates that come again after the recovery.
A child that was split off by an earlier release keeps the dates that it was handed. The tests are `the_dates_of_some_positions_cover_both_sides_of_a_step_back` and `lost_span_is_missed_after_clocks_step_back.py`.

That span covered only the dates that the survivors' logs knew of. If the clocks went wrong after their last entry, and were put right before the recovery, reads of the lost reports' dates still succeeded with nothing.
Logging a step at once would only narrow the window, since the survivors may be down already.

So **the control group now lists each step of over a second in the directory,** which every server saves. It is the control group that tells servers the date.
A shard that is cut, given up or restored takes the dates of the steps that it missed as lost too. That needs group version 3, and costs one new directory for each step. The test is the case `unseen`.

If every server that ran while the clocks were wrong is lost too, and no backup reached the store after the step, no witness is left. The survivors' disks and the store are then just as if the clocks had been right. So every read that begins within 30 days of the span is flagged, as in [bug 650](bug-650-every-clock-is-slow-at-a-restore.md).
The test is `answers/wrong_clocks_have_no_witness_left.py`.
