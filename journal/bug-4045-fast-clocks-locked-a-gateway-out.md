# Bug 4045: seconds of fast clocks locked a gateway out, and stopped the bridge

Status: fixed. Two testers found it, one of the connectors and one who recorded clients under faults.

A writer's number is a date, and every number had to be at most a minute ahead of the group's. So one that was issued while the clocks were fast was refused once they were right, with the rest of its batch, and no later one could be issued. Slow clocks refused right numbers in the same way.

The bound stays, since a thief could otherwise use up the numbers. But it now holds only for a number that is new to the session, and the session's next is allowed beyond it, once a second. Group time stands in for the date while that is behind it.
A number that is too far ahead fails only its own part, and the batch gets 400 only if that holds for all of them.

The bridge chooses its numbers, by which an earlier bridge knows to give way. It now takes the next number where a claim is fenced by one from the future, and lowers its own if its clock has been set back. Issued numbers would have let an earlier bridge take a vehicle from a later one, which was bug 1325.

The price: while a session's number is ahead of the date, a restore that loses its last claim may have that number issued again. And a blackout with fast clocks, which moves group time, loosens the bound by as much.

The tests are `gateways/fast_clocks_lock_a_gateway_out_for_good.py`, `bridge_stops_for_a_day_after_fast_clocks.py`, and the simulation's `gateways::wrong_clocks_leave_a_gateway_its_number_and_one_new_claim_a_second`.
