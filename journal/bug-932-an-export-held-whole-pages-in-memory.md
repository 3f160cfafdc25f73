# Bug 932: an export of a short span held whole segments in memory

Status: fixed. Found by a tester of readers.

Each payload was a slice of its 1 MiB page, and so kept that page until the row group was written. Payloads are now copied, and a row group also ends at 32 MiB of them.
The test is `export_of_a_short_span_holds_whole_segments_in_memory.py`. It writes gigabytes, so it is `manual`. There is no other, but `Export::push` now borrows the payload, and so cannot keep a page.
