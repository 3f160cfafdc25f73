# Bug 2071: the lab's checker did not know that a welcome can confirm reports

Status: fixed in the checker, but not shown to be the cause of the alarm. Found by the manual case `mailboxes/whole_fleet.py`, at `c0e8f559` on an overloaded machine.

With waits of up to 17 s, the check of acks failed six times. The three failures that it printed each said that a vehicle "let go of 58 reports with no ack". The record was not kept.

**Cause, by reading.** A vehicle whose ack comes over 10 s late takes its position from a welcome instead. The record held only acks' positions.
A drill with a round trip of 12 s did not raise the alarm, probably because its acks were recorded before the link delayed them.

**Fix.** The driver records that position. The checker counts it as acknowledged, and fails if it does not match what was sent.

**Test.** `a_welcome_stands_in_for_an_ack_only_if_it_counts_what_was_sent`.
