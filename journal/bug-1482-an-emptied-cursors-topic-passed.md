# Bug 1482: a sink whose cursors had expired repeated every report

Status: fixed. Found by a tester of bug 929's fix.

That fix asked whether the cursors' topic had ever had a record. One with `cleanup.policy=delete` may have lost them all since. The sink now asks whether it has any.
The test is `sink_with_emptied_cursors_repeats_every_report.py`.
