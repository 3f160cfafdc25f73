# Bug 132: different hellos from many ports kept out the vehicles that shared their address

Status: fixed. Found by review of earlier fixes.

The fix of bug 96 limits the copies of one hello. An attacker who sent a different one from each of thousands of an address's ports still filled that network's places, so its vehicles' handshakes waited.
Until the curve work was done, such a hello was just like a vehicle's, so no rule of admission could tell them apart.

Enrolment now gives each vehicle a *pass*, and it answers a cookie with a hash of that pass, the cookie and its hello. A server checks that with two hashes. When the other rules have no room, each network has one more place for each of the
256 classes of pass, up to half the queue in all.

| Option | Why it lost |
|---|---|
| A token from the last welcome | Most handshakes follow a boot, so it would have to be in flash, and a new vehicle would have none |
| One secret for the whole fleet | One stolen vehicle would undo it |
| A pass for each vehicle | The hello would have to name it, and so could be tracked for life |

No datagram grows, since the answer takes half of the cookie's 16 bytes. So a cookie proves an address with 64 bits. Credentials grow by 8 bytes. A hello that answers a cookie shows its class, which is 8 bits that stay with the vehicle.
The symbolic model is unchanged, since no key depends on a cookie or a pass.

A stolen vehicle's pass still lets a flood delay the one vehicle in 256 behind that address that has its class. Whoever steals the key to passes, from a server or an enroller, can do what anyone could before,
and replacing that key would take a visit to every vehicle. The threat model lists both.

`different_hellos_from_most_of_an_addresss_ports_leave_room_for_the_vehicles_behind_it` shows the fix, and `stolen_passes_take_one_place_each_in_a_network_and_half_the_places_in_all` its bounds.
The test vectors hold the C and Python vehicles to the same answer.
