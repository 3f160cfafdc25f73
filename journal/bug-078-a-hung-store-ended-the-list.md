# Bug 78: a hung store ended the list of latest reports

Status: fixed. Found by the review of 7bb62ac.

While the archive's store hung, `vehicles --latest` never got past a vehicle whose latest report might be in either of two archived segments.

A scan was given half of the time that its read had left, but a request to the store ran to its own timeout. Two of those outlasted the read, so the page was never answered.

The leader now gives up a scan by its own clock, and goes on with the page.

`answers/hung_store_ends_the_list.py` shows it.
