# Bug 1304: a limited reader lost its flags at a split

Status: fixed. Found by a tester of bug 889's fix.

A limited reader's feed and export did not flag the reports from before a split. A closed shard's page asks each child how many alarms it has, and narrowing made that count 0.

The fix is that of [bug 1153](bug-1153-a-limited-reader-misses-its-own-alarm.md). The case is `access/limited_reader_gets_no_flag_on_reports_from_before_a_split.py`.
