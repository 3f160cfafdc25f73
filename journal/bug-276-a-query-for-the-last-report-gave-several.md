# Bug 276: a query for the last report gave several

Status: fixed. Found by a tester of queries, with no fault made.

A vehicle's newest report had expired, and it saved three more while `last=1` was being answered. The answer had all three.

When the disk said that the report had expired, the shard asked itself again for everything from the first that was kept, and forgot how many were wanted.
It now counts back from the session's end again, and starts at the first that is kept only if that is later. No format changes.

`answers/last_report_comes_with_others.py` shows it, by racing five readers with each of 40 vans.
