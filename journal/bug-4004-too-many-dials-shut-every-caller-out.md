# Bug 4004: too many dials shut every caller out

Status: fixed. Found by a tester of the system's limits.

While a server was short of CPU, 190 dials a second left none connected, and `wrenfield health` timed out.

Dials waited in order of arrival, and each took a turn even if its caller had hung up. Once the line was longer than callers' timeouts, every turn went to a dead socket. The turns were also sleeps in series on a thread of low priority, so the real pace was about 120 a second and not 200.

- The newest dial goes first, and addresses still take turns.
- A dial joins the line only once its first TLS message has come, and leaves when its caller hangs up.
- Turns follow a schedule, and up to 200 ms of them are made up after a late wake.
- An admin's commands and a server's own checks offer the ALPN name `wrenfield-operator`, and have a line of their own. Newest first alone gives an operator at the readers' address only the same odds as they have.

Anyone can offer that name, so its line has the same pace, and handshakes can now take twice the CPU at worst. An operator with curl, or with an earlier release, waits among the readers.

We did not close the excess at once. A client whose dial is waiting sends its call on the first connection to come free, and a closed dial would fail that call.

`too_many_dials_cost_only_the_excess` runs the line on a virtual clock. `an_operator_gets_in_past_readers_dials_and_a_dial_that_hangs_up_leaves_the_line` uses real sockets.
