# Bug 2247: a renumbering dropped the pointer to an alarm that the restore had kept

Status: fixed. Found by a tester of vehicles.

A restore lost part of a backlog, but not the alarm that had overtaken it. `--newest` then gave the backlog's last report, because every renumbering forgot the alarm.

The vehicle now keeps the pointer if the group has gone back to a position that is still past the alarm. Any other renumbering drops it, as bug 2046 needs.

The test is `a_renumbering_keeps_the_pointer_only_if_the_group_has_kept_the_urgent_report`.
