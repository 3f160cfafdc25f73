# Bug 1601: a lane whose cursors had expired repeated its reports

Status: fixed. Found by a tester of bug 1482's fix.

That fix asked whether any partition of the cursors' topic had a record. So if one `--share` had been stopped for longer than another, its lanes began again without a word.

A lane with no cursors now stops if records have been deleted from its own partition. It asks just before its first write, since a lane with no shard never gets cursors, and would be refused for good.

The test is `sink_with_emptied_cursors_repeats_every_report.py some`, which also follows the refusal's advice.
