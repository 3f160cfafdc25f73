# AF_XDP for vehicles

**Problem.** On real anycast each ack is a datagram of its own, and the kernel's UDP path is the largest part of a report's CPU. A review put it at 5.5 µs of 19.

## The design

AF_XDP runs beside the socket, and never in its place. So whatever it does not understand, or cannot do, needs no code: fragments, VLANs, a new queue, a full ring, and a kernel that refuses.
[The guide](../docs/af-xdp.md) says what an operator sees.

| Question | Chosen | Others, by argument |
|---|---|---|
| Sockets and rings | The `xdp` crate, which is Rust alone | Wrappers of libxdp need libbpf and clang |
| The program | Assembled at the start, with the addresses and shapes as constants, and loaded by `bpf(2)` | Aya loads ELF files, which need clang or a nightly Rust, or a binary in the repository |
| The next hop of an ack | The neighbour that the vehicle's last authentic packet came through, from a table of 2 MiB. A miss takes the socket | A copy of the kernel's routes and neighbours is much code, and can be wrong. To carry it with each packet would put Ethernet in the core |
| When a datagram came, which [a paused server must know](bug-1783-a-paused-server-dated-reports-late.md) | The program writes the time over the frame's destination address | Not every driver has room for metadata |
| Frames | Copied into the socket's buffers, so both ways share all later code | Opening them in place would hold a queue's lock |
