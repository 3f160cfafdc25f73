# Bug 4263: a gateway's report was still dated up to 250 ms early

Status: fixed. A tester of the fix for [bug 4050](bug-4050-a-gateways-report-was-dated-early.md) found it, with clocks that gained 200 ms.

A report's age was taken from the group's date, but readers count it back from its entry's, which may lag by 250 ms. It is now taken from the entry's. The test is `gateways/gateways_report_is_dated_early_after_a_slew.py`.
