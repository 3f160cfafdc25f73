# Bug 1113: reads of lost dates were empty, if the clocks were put right before an unsafe recovery

Status: fixed, but for a limit. Where no witness is left, reads have [a flag](flagging-what-nothing-can-know.md). Found by a tester of readers' clients.

As in bug 1105, the span was dated by its two ends. It now covers every date between them, so it may also refuse some dates that come again after the recovery.
A child that was split off by an earlier release keeps the dates that it was handed. The tests are `the_dates_of_some_positions_cover_both_sides_of_a_step_back` and `lost_span_is_missed_after_clocks_step_back.py`.

That span covered only the dates that the survivors' logs knew of. If the clocks went wrong after their last entry, and were put right before the recovery, reads of the lost reports' dates still succeeded with nothing.
Logging a step at once would only narrow the window, since the survivors may be down already.

So **the control group now lists each step of over a second in the directory,** which every server saves. It is the control group that tells servers the date.
A shard that is cut, given up or restored takes the dates of the steps that it missed as lost too. That needs group version 3, and costs one new directory for each step. The test is the case `unseen`.

If every server that ran while the clocks were wrong is lost too, and no backup reached the store after the step, no witness is left. The survivors' disks and the store are then just as if the clocks had been right. So every read that begins within 30 days of the span is flagged, as in [bug 650](bug-650-every-clock-is-slow-at-a-restore.md).
The test is `answers/wrong_clocks_have_no_witness_left.py`.

## How far the flag reaches

It went only by where a read begins, so one from 40 days before the span until an hour before it had none. It now goes by both ends. A read that reaches across the span is refused in any case.

Bug 3270 was found on the way. The flag came from the cuts of whichever shard gave the answer. A child that was split off later has no cut, and a parent knows nothing of its child's. The open shard now decides, from every span that it has or was handed.

Clocks can be wrong by more than 30 days.

| Option | Outcome |
|---|---|
| Flag every read by date after a recovery | It would stand for ever, on reads of any year, and nobody would heed it |
| Flag while any vehicle of the shard is silent | Every fleet has one that is, so that is the same |
| Take no step of over 30 days until every server has saved it | One server that is down would keep the whole group's dates wrong |
| **Flag a query of any dates while its own vehicle is silent** | Chosen. The vehicle's alarm then takes over, and that has no dates either |

The feed keeps the 30 days, and that is a limit. The span's ends are by the survivors' clocks, so the lost reports were really received within it. A read that is further off lacks only reports whose dates were false.
At a restore it is the span's end that may be false. Its date is checked against the backups and the store, and the question now has the operator agree to it.
