# Bug 4050: a gateway's reports were dated before they were made

Status: fixed. A tester of the connectors found it.

A report's time of making is kept as an age in whole seconds. A gateway's was rounded to the nearest, so half were up to 500 ms early, and a query by `--made` that began at a report's own second left it out.

The age is now rounded down, as a vehicle's is. So `made_ms` is up to a second late, and never early. The test is `gateways/gateways_report_is_dated_before_it_was_made.py`.
