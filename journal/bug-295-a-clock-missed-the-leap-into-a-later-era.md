# Bug 295: a clock missed the leap that it made on joining a later era

Status: fixed. Found by review of the fix of bug 251.

A server uses no reading of the wall clocks from before its group time last leapt. It noted a leap only at the end of a turn, and joining a later era moves the time before that. So that leap was missed, with two results.

If the later era was ahead by up to 2.5 s, readings that were on their way put the date ahead by as much, as in bug 251.

If the server's time was above its ceiling, it fell to the later era's, and the note stayed where it was. The server then used no reading until it restarted, so its date was never set again. That takes a stolen server's time, and a ceiling that has since come down.

Joining an era now notes a leap in either direction. It was seen only in unit tests of the clock.

`a_leap_into_a_later_era_puts_no_date_ahead` and `a_clock_that_has_fallen_from_above_its_ceiling_still_takes_the_agreed_date` fail without the fix.
