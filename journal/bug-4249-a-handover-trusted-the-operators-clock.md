# Bug 4249: `erase --until` and `--since` trusted the operator's clock

Status: fixed. Found by a tester of the operator's tools.

On a machine that was an hour fast, `--since` took a sale that was still to come, and `erase --until 10min` destroyed reports that were seconds old.

**Cause.** The time was judged, and a span counted, as the arguments were parsed. Reports are dated by the group's clocks.

**Fix.** Both commands ask for the group's date, count a span back from it, and refuse a time that it has not reached. They wait for one that is at most 2 s ahead.

**Cost.** One more call.

**Test.** `histories/handover_trusts_the_operators_clock.py`.
