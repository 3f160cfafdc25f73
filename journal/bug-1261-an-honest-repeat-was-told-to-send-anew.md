# Bug 1261: the repeat of a replaced setting was told to send it under a new key

Status: fixed. Found by a tester of the fixes to mailboxes and limited readers, as a lead.

**How it showed.** A value from a fast clock was cancelled, and two more were sent. A repeat of the first of those was refused as `too_old`. To follow that advice would have undone the last value.

**Cause.** The fix of bug 903 took a letter for overtaken if any earlier one had a later date, even one that no longer counted.

**Fix.** A letter was overtaken if it was replaced as it arrived, before any later value had come.

**Test.** `commands::a_repeat_of_a_setting_that_a_later_send_replaced_is_not_told_to_send_it_anew` in the simulation.
