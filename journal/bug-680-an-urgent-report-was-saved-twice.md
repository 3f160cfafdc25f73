# Bug 680: an urgent report was saved twice

Status: fixed. Found by the vehicle's mix of faults, when a change to retries moved its seeds.

An urgent report may open a ticket. If that packet goes unanswered twice, the vehicle tests its path with an empty one. It took the answer to the empty packet as final, and gave the report's number to another.
But an opening position fences off only older tickets. When the first packet then arrived, the hashes differed, the vehicle renumbered, and it sent both reports again. Nothing was lost.

The urgent report now keeps its place if the ticket opens where it was offered. The Python example had the same fault.

The tests are `one_whose_opening_packet_arrives_after_an_empty_one_is_saved_once`, and one like it in `examples/python/test_vehicle.py`.
