# Bug 4103: with `made=true` and no date, a page had no `next`

Status: fixed. A tester of the connectors found it.

The API says to go on from `next` until there is none. But the handler looked at `made` only if a date was given, so a client whose dates are optional got 4,096 of 5,000 reports.

With no date, `made=true` now stands for all dates. The test is `answers/made_without_dates_has_no_next.py`.
