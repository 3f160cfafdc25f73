# Bug 96: one replayed hello kept out the vehicles that shared its address

Status: fixed. Found by the review of 7bb62ac.

One hello, replayed with valid cookies from 24,000 ports of an address, let in 2 of 63 vehicles behind that address.

Beyond a network's first 8 places, each port gets 3 hellos a minute, and loses them if it sends junk. A replayed hello is not junk, so it was worked on 72,000 times a minute, and those places were always full.

Each crowded network now remembers up to 4,096 hellos by their tags. A hello's first sender keeps its own allowance, so copies cannot shut it out. All other senders get 3 between them. That costs 32 KiB more for each
of at most 256 crowded networks.

An attacker who sends a different hello from each port still costs one handshake a port each minute, or three if they hold a vehicle's key. Before the curve work such a hello is just like a new vehicle's, so no rule
at this point can tell them apart. That was [bug 132](bug-132-different-hellos-crowd-an-address.md).

`one_hello_replayed_from_most_of_an_addresss_ports_leaves_room_for_the_rest_and_for_its_sender` counts the copies that are let in. The first case was not run again with real processes.
