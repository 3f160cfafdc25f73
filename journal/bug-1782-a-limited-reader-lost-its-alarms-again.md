# Bug 1782: a limited reader that had caught up was again told of no alarm

Status: fixed. Found by CI, and by a tester of [bug 1721](bug-1721-the-feed-drops-its-flags-amid-a-split.md)'s fix, which caused it.

That fix took flags with no alarms for the sign of a closed shard. A limited reader's page has such flags too, once it has been narrowed. The server now counts that reader's alarms first, and learns from the same answer whether the shard has closed.

The test is bug 1153's, `access/feed_flags_other_vehicles.py caught-up`.
