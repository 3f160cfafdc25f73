# Bug 48: a restored group answered short, and acknowledged a report that it lacked

Status: fixed. Found by the review of 7bb62ac.

After a restore from the archive, a read of the span since the last backup succeeded with nothing. And a vehicle that still held a report, which the backup counted but the archive lacked, was told that it was saved, and erased the only copy.

Only what a backup knew of was marked lost. Sessions kept their running hashes, which vouch for every report that they count.

Each open shard now ends its restored history with a lost flush, from its last report until the restore, and refuses a query by date that reaches past its backup into that span. A session whose last report is lost gets another running hash, so its vehicle sends whatever it holds under new numbers.

It costs readers of a restored group a `--skip-lost` to read across the restore, even if nothing was in fact lost. Those vehicles tell their applications that they were renumbered, though the count may be the same. One that held an archived report as well as a lost one saves that twice, under two numbers.

`restore_answers_short.py` shows both.
