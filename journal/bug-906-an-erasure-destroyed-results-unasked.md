# Bug 906: an erasure destroyed results unasked

Status: fixed. Found by a tester of commands.

With no report left to erase, `erase` asked nothing, and destroyed a result and a held command. A repeat of the API's call spared later reports, but destroyed later results.

**Cause.** The command counted only reports, and the call had no bound for the mailbox.

**Fix.** `erase` counts the mailbox in its question, and sends `commands_before_ms`, so it destroys only what it asked about. A call without that goes by the date on which its reports were first erased. The bound needs group version 3.
It is a date and not a change's number, since a restore numbers every letter again.

**Cost.** A program that erases the results of a vehicle that has not reported since it was last erased must give that field.

**Tests.** `a_repeat_of_an_erasure_spares_later_results`, and `erase_asks_before_it_destroys_a_result_and_then_leaves_no_byte_of_it`.
