# Bug 924: a split dropped an alarm's flag from the feed and exports

Status: fixed. Found by a tester of readers.

A closed shard keeps its reports and hands its alarms to its children, so its pages flagged nothing.
The server that is called now asks the open descendants whether they have alarms, and if so asks about each session of the page. The other way was to write every alarm and clearing to each ancestor's log too. That needs a new format, and leaves two copies to disagree.
A page of a closed shard now costs a small read for each descendant that has its sessions, and waits if one is down. The test is `split_drops_a_flag_from_feed_and_export.py`.
`every_reader_gives_the_same_history.py` also shows it, by comparing every field and flag of a query, the feed, an export, the sink and the table.
