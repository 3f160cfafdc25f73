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

## What it saves

**About 4.5 µs a report, and 2.2 in the worst of three pairs.** We would have dropped it below 3. It stays off by default, for its privileges, and since no real card has run it.

`testing/cost-a-datagram reports` sent 100,000 reports a second over a veth to one server of five, as a router would, and every ack went singly. Each pair ran in turn, with a release build of `049b5814`,
on a 32-core AMD EPYC VM whose host often took cores. Every run passed its checks.

| µs of CPU a report | Sockets | AF_XDP |
|---|---|---|
| The receiver's process | 11.87, 9.16, 11.50 | 7.62, 6.41, 6.54 |
| The kernel's receiving for it | 2.67, 2.10, 2.63 | 2.50, 2.14, 2.26 |
| The other four servers, which it does not change | 5.94, 4.86, 5.24 | 5.85, 5.34, 5.24 |
| In all | 20.48, 16.12, 19.37 | 15.96, 13.89, 14.04 |

0.3.0 cost 15.0, 18.1 and 16.6 there, so by medians this is 0.84 of it, and **the aim of 0.5 is missed.** A server's ceiling with AF_XDP was not measured.

A veth is nearly its worst case. It has no zero-copy mode, so the kernel copies each arriving frame twice, and makes a socket buffer for each that leaves.
In a profile on a shared machine, receiving in the kernel still took 31% of that server's time, and the threads that seal and send took 18%. The review guessed 0.3 µs for a send. The program itself is 0.6% of a flooded server.

**A wrong guess:** that it would save on receiving in the kernel. Over a veth it saved 0.4 µs at most. The gain is in the system calls and in sending.
