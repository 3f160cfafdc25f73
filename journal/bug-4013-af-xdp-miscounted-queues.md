# Bugs 4013 and 4014: AF_XDP miscounted an interface's queues

Status: fixed. A tester of the product's assumptions found both.

**4013.** On a veth with four receiving queues and one for sending, four of twelve reports had no ack in 10 s, and the server stayed healthy. It sent by each receiving queue's socket in turn.
Linux sends nothing for a socket whose number is not that of a sending queue, and reports success. Replies now go only by the queues that can send.

**4014.** On a tap with four combined channels, as most real cards have, 33 of 40 reports came by the ordinary socket. The `xdp` crate's counts leave out combined channels, and it has no way to read those.
So the server asks the driver itself, and adds them to both counts.

Such a card now locks the memory that the guide gives for each further queue. It has still been run on no real card.

The tests are `replies_leave_an_interface_that_has_fewer_queues_for_sending` and `every_combined_channel_gets_a_socket`, in `udp/tests/xdp.rs`. They need root.
