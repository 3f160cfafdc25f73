# Bug 1114: a reader that got no first page later passed over expired reports

Status: fixed. Found by a tester of readers' clients.

A first run saves a cursor that means "the oldest kept", and only a first page fixed its place. If the store was away for that whole run, the next began at whatever was oldest by then.
When a first page fails, the reader now asks where history starts, which needs no store, and saves that. Until the shard answers, it saves "nothing may have expired".
So a reader that is stopped in that time is later refused for any expiry, even one from before it began. To save that from the start would stop every sink whose helper restarts in its first second.
The tests are `reader_that_got_no_first_page_skips_expired_reports.py` and `reader_whose_shard_was_down_skips_expired_reports.py`.
