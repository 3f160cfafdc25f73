# Bug 4053: a vehicle that was revoked while it polled was not told

Status: fixed. Found by a tester of vehicles.

If the refusal answered one of the inbox's requests, the vehicle stopped for an hour and its application heard nothing. The inbox took the datagram, and could return only that it had.

It now passes that one on, and the vehicle gives `Event::Revoked`. So a program that calls the two in turn, as 0.4.0's guide had it, is told too. `Inbox::receive` does both steps, and `Client` and the C library each had their own copy of them.

The test is `a_vehicle_that_is_revoked_while_it_asks_for_commands_tells_its_caller`.
