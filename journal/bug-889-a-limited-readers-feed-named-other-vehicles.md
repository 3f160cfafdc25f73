# Bug 889: a limited reader's feed named other vehicles

Status: fixed. Found by a tester of limited readers.

**How it showed.** If another vehicle of the shard had an alarm, `perhaps_incomplete` had its session, and `alarms` counted it.

**Cause.** `flagged` was added to the feed's page after the code that narrows a page was written.

**Fix.** It is narrowed, and counted again. The page is destructured whole, so a new field does not compile until someone has decided about it. The other kinds of answer are not yet destructured so.

**Test.** `access/feed_flags_other_vehicles.py`.
