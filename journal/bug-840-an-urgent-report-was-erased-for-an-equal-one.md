# Bug 840: an urgent report was erased unsaved, for an ordinary one with the same bytes

Status: fixed. Found by a tester of vehicles.

A tracker sent "door open", a position, and then "door open" as urgent. The third packet was lost. The group got the position twice, and the urgent report never.

A position's hash covers only bytes. The first packet's ack also matched "no ordinary report, and then the urgent one", and the vehicle tried that match first. That moved the
ordinary reports up a place while they were in flight in their old places. Rule 9 of the protocol allowed it, so the Python vehicle did the same (bug 1004).

To prefer the ordinary match keeps every byte right, but after a reboot every report counts as sent, so it would save the urgent report twice and an equal ordinary one never, and
`made_ms` would show it. So the vehicle now stores the urgent report's end before it sends it, in the urgent outbox's position, and only that end is the urgent report's when both match.
It does not open a ticket with a report that an older packet could equal. Flash from earlier firmware has no such end, and gets the ordinary match. This is the new rule 10.

The stored end also says that the urgent report was saved when a hole prevents any hash, so it is no longer saved twice then.

It costs one more checkpoint for each urgent report, and one more round trip if the oldest report that was sent has the same bytes.

At first two equal reports could still swap times. A vehicle that rebooted stored a new end for its opening packet, and a packet from before the reboot then reached the old one. It now opens with the urgent report only if no ordinary reports match the old end.

The tests are `the_ack_of_an_ordinary_report_with_the_same_bytes_does_not_erase_it`, `it_and_an_ordinary_report_with_the_same_bytes_keep_their_own_times_through_a_reboot`,
`so_they_do_if_a_packet_from_before_the_reboot_comes_just_after_the_welcome`, `so_it_is_when_nearly_all_have_the_same_bytes`, and two in `examples/python/test_vehicle.py`.
