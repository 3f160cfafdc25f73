# Bug 4277: the list called a buyer's own latest report withheld

Status: fixed. Found by a tester of the fixes to access.

After an unsafe recovery had given lost numbers to a buyer's reports, `vehicles --latest` showed the latest as `withheld`, with exit 0 and no advice.

The check of [bug 4229](bug-4229-a-buyer-missed-reports-after-an-unsafe-recovery.md) looked at queries and the feed, but not at the list. `earlier_reports::check_page` now looks at each latest and newest report too.

The cost is that one such vehicle has the whole page refused, as in the feed, until it passes the old number or the credential is issued again. A list without `--latest` is not affected.

`access/buyer_misses_reports_after_an_unsafe_recovery.py` is broken without the fix.
