# Bug 1110: a date like 20270108062229 was taken for milliseconds

Status: fixed. Found by a tester of readers' clients.

Numbers of 12 to 14 digits passed for milliseconds, so that date was in the year 2612, and an export since then was empty. Only 13 digits pass now. The test is `what_is_not_wholly_understood_is_refused`.
