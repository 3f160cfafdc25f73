# Bug 124: a purge deleted a stray that it had read wrongly

Status: fixed. Found by review of earlier fixes.

An unsafe recovery gave up a segment that the store had. While the store gave wrong bytes for those objects, another vehicle was erased, and the purge deleted the last copies of 20 reports that nobody had erased.

The fix of [bug 44](bug-044-a-purge-deleted-last-copies.md) deleted a damaged stray after one reading, if it was this history's or if the store listed another upload of it. But nobody had given those objects up, and two uploads that were both misread stood in for each other.

A damaged stray is now deleted only if its part was given up after it had been archived, or if the other upload can be read whole. Otherwise the purge waits, and `status` names the object. That costs a reading of the other upload.

`purge_deletes_a_stray_that_it_misreads.py` shows it.
