# Bug 412: dead names held up live ones

Status: fixed.

One thread looked up every peer's name, and a name that took 10 s to time out was queued again every 5 s. With two such names, a server that moved cost 11 s without acks.

Each name now has at most one lookup at a time, on a thread of its own. The same case then took 2 s. A fixed pool would only raise the number of dead names that it takes.
An asynchronous DNS library would bypass `nsswitch.conf`.

Each answer also put a name's first address first again, so with slow redials its later addresses never had a turn. They now keep their order.

The tests are in `daemon/src/mesh/resolver.rs`.
