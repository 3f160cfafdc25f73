# Bug 149: `feed --cursors` missed the expiry of a new site's reports

Status: fixed. Found by review of the fixes of bugs 72 to 95.

A site was added between two runs, and ten of its reports expired before the second. That run gave the last three, and exited 0. Also, `export --until` of a span that had wholly expired said only that it had exported 0 reports.

A root for which a reader had no cursor was read from "the oldest that is kept".

A root that has been added since a reader's cursors were saved is now read from its beginning, so the reader is refused if any of it has expired. So is one that is found while following, which a tester of the clients pointed out. The sink shares that code, and the guide tells callers of the API how to do the same.
A reader that does begin with the oldest says, once, if any reports have expired.

`answers/feed_misses_expiry_in_a_new_site.py` and `answers/follower_misses_expiry_in_a_new_site.py` show it, and each was `BROKEN` before the fix.
