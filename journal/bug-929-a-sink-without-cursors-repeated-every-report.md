# Bug 929: a sink whose cursors were gone repeated every report

Status: fixed. Found by a tester.

The sink took an empty cursors' topic for a first run. It now stops if the reports' topic has had records and the cursors' topic has had none, unless it is given `--begin-again`.
The check is of the whole topic and not of a lane, since one share may begin long after another. It comes before any write, so a rerun is refused too.
A first run on a topic that has other records now needs the flag. The test is `sink_with_no_cursors_repeats_every_report.py`.
