# Bug 4024: a refused command was carried out, and a fenced part was saved

Status: fixed. A tester who recorded clients under faults found it, with one link between servers that lagged by 1.8 s.

A command was refused as `mailbox_full` by the copy that went round the slow link. The first copy came later and found room. A part was saved by its first copy, whose answer was held up, and its second was `fenced`.
A review found two more by reading: a late copy of a gateway's fetch offered the next command to nobody, so that it could not be cancelled, and a cancel that was refused for room could still bar its id.

All of these calls now go under a permit. [A call has one answer](a-call-has-one-answer.md) has the options and the price.

The tests are the simulation's `gateways::a_part_is_not_saved_by_the_call_that_is_told_it_is_fenced`, `late_commands::a_late_copy_of_a_refused_command_is_not_queued_once_there_is_room` and `a_late_copy_of_a_gateways_fetch_offers_no_command_that_was_sent_afterwards`. The cancel has no test of its own.
