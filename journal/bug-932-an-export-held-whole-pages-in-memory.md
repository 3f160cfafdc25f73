# Bug 932: an export of a short span held whole segments in memory

Status: fixed. Found by a tester of readers.

Each payload was a slice of its 1 MiB page, and so kept that page until the row group was written. Payloads are now copied, and a row group also ends at 32 MiB of them.
To write 0.6 MB out of 600 MB took 730 MB of memory, and now takes 66 MB. Out of 6 GB it takes 113 MB.
The test is `export_of_a_short_span_holds_whole_segments_in_memory.py`. It writes gigabytes, so it is `manual`. There is no other, but `Export::push` now borrows the payload, and so cannot keep a page.
