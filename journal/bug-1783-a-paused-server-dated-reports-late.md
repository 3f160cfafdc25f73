# Bug 1783: a paused server dated reports late

Status: fixed. Found by a tester of bug 1603's fix.

With servers paused for 7 s, `made_ms` was 7.7 to 8.7 s late. It is now under 2 s late. An age counts back from when the leader takes the report, and no server counted a wait in its kernel.

| Where a packet waits | What now measures it |
|---|---|
| In the receiver's socket | The kernel's timestamp. That goes by the wall clock, so it is believed only back to when the socket was last seen empty |
| In the receiver: for credit, a batch, a resend or a split | One rule as each batch leaves, from that same moment. It replaces the rule for resends |
| In a frame that a paused leader has yet to read | The frame's stamp, but no more than the leader's own stall |

To go by the stamp alone would date reports too early whenever a sender's clock had stood still. To refuse old batches would starve a congested link. To send the time of arrival with each packet needs a new format, and trusts the sender's clock too.
A frame could bear a stamp from before its sender's own pause, which would count that twice. So no batch goes under a stamp that is over 250 ms old, and the leader takes that much off.

Not counted: a pause that begins in the moment between a frame's making and its writing, or between a packet's judgement and its entry. A report that gave no age still gets no `made_ms`. The cost of the timestamps was not measured.

The tests are `vehicles/paused_servers_date_reports_late.py`, `a_pause_of_the_leader_dates_a_report_neither_late_nor_early` and `a_frame_has_waited_no_longer_than_both_its_stamp_and_a_stall_say`.

## Bug 3400: too early beside 0.3.0

The recorder once found seven reports dated 3 s before they were made. Servers 2 and 4 had been paused together for 5 s, amid an upgrade. The reports had waited 4 s on their vehicle, and were given an age of 8.
By the record, the packet that saved them probably went through server 4, which ran 0.3.0. That release lacks the rule about stamps over 250 ms old, so a paused leader on 0.4.0 would count the pause again. We inferred this, and did not reproduce it.
A leader now believes a stamp only once the upgrade is finalised. Until then its pause dates reports late, as on 0.3.0, which is within what `made_ms` promises.
**No test fails without this rule,** since the simulation has no sender with 0.3.0's stamps. We tried to test it by expecting a late date before finalising, but that report was dated rightly, perhaps by its receiver's resend. That test now asserts only that it is not early.
