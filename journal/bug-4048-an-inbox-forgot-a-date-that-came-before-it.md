# Bug 4048: an inbox forgot a date that came before it

Status: fixed. Found by a tester of suspected bugs, from a lead of the tester of vehicles.

Firmware that gave the date early in its boot, as the header advises, and then opened its inbox, was handed a command that had expired. `wrenfield_set_date` told only an inbox that was already attached.

The C library now keeps the last date, and gives it to an inbox as that is opened. The Rust `Vehicle` does not, since its date need not be right, and `Client` gives it the host's unasked.

The test is `vehicles/inbox_forgets_a_date_that_came_before_it.py`.
