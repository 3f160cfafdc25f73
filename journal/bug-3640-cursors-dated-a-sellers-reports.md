# Bug 3640: a buyer's cursors gave the times of its seller's reports

Status: fixed. Found by [a newcomer's trial](a-newcomer-and-a-vans-life.md).

A reader that is limited to a date gets no earlier report. But a page of the feed that ended at one had a cursor with its session, its number and its millisecond, and the binary form named the van.
With `page_bytes=1` a buyer could list when its seller drove. No payload was given. Cursors already hid other vehicles' sessions, but this session was the reader's own.

A cursor now moves on to the last withheld number of the reader's next session, whether or not that has reports there. A page names only the sessions whose reports it gives.

Any limited reader still sees when a shard wrote something. That says little of one van, unless the shard has few others.

**Test.** `access/buyers_cursors_date_the_sellers_reports.py`.
