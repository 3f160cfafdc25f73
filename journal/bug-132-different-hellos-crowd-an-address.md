# Bug 132: different hellos from many ports keep out the vehicles that share their address

Status: open.

The fix of bug 96 limits the copies of one hello. An attacker who sends a different one from each of thousands of an address's ports still fills that network's places, so its vehicles' handshakes wait.
Vehicles that have a ticket, and other addresses, are not affected.

Until the curve work is done, such a hello is just like a new vehicle's, so no rule of admission can tell them apart. A fix needs something in the hello that is cheap to check, such as a token from the vehicle's last welcome.
That changes the protocol, and has not been tried.

`known_issue_132_different_hellos_from_most_of_an_addresss_ports_leave_room_for_the_rest` shows it.
