# Bug 1114: a reader that got no first page later passed over expired reports

Status: fixed, unless the shard itself is down. Found by a tester of readers' clients.

A first run saves a cursor that means "the oldest kept", and only a first page fixed its place. If the store was away for that whole run, the next began at whatever was oldest by then.
When a first page fails, the reader now asks where history starts, which needs no store, and saves that. A shard that gives no answer at all during the first run still leaves its cursor unfixed.
To save "nothing may have expired" would cover that, but would stop every sink whose helper restarts in its first second, in any group with retention. The test is `reader_that_got_no_first_page_skips_expired_reports.py`.
The open case is `reader_whose_shard_was_down_skips_expired_reports.py`.
