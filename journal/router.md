# The router: exact routes for two million sources

The router stands in for anycast, so it has no keys and keeps nothing about a flow. The drill needs more of it than an operator does:
a workload fixes each vehicle's home and each flap to the vehicle, and a vehicle routed away from home pays an extra round trip.

## Homes and flaps

These options were reasoned about, not measured.

- **Put the site in the source address.** It needs no table, but a flap would then be a change of address, which is another event
  (`rebind`), and the router would not be the one that flaps.
- **Teach the router the workload's filters and draws.** It would tie a product to a test format.
- **Chosen.** Vehicles get consecutive addresses in order of home, so all homes are one range a site. A workload's flap *pins* single
  addresses through the control port, every 5 ms. A rebind changes the port and keeps the IP address, so no pin can race it. An
  operator's flap is a *shift*: a rule over a hash of the source, which lists nobody.

The extra round trip is added by the router, because only it knows where a datagram went after a fall-back or a per-packet draw.

## Servers coming and going

The specification announces a server if it was well exactly `converge_s` ago. Taken literally, a 300 ms stall would withdraw a server for
300 ms a second after it had recovered. Here a change counts once it has *lasted* `converge_s`. Lasting changes come out the same, within
one probe interval (a tenth of it); shorter blips move nobody.

## What it costs

`cargo bench -p wrenfield-router` echoes 400,000 datagrams a second, each from a real source address of its own. From earlier measurements of UDP we
expected about 5 µs a round trip. On a shared 32-core EPYC virtual machine it was 15 to 17 µs, six cores, nearly all in the kernel and
spread thinly; the route table was about 1% of the profile. The largest items were freeing and copying buffers that another core had
written. Single runs, with 8 threads and other work on the machine:

| Variant | Cores |
|---|---|
| Sleep in `epoll` whenever the sockets are empty | 7.05 |
| Nap 250 µs after a busy turn | 6.83 |
| The same, and "don't fragment", which spares a shared counter of IP identifiers | 6.04 |
| The same with a nap of 1 ms | 6.08 |

We guessed that senders contending for the same sockets was the rest. Dealing each sender to one thread, with a `SO_REUSEPORT` filter,
gave 6.40, 6.32 and 5.94 cores against 6.51, 6.51 and 6.29 in alternating runs, so it was dropped. What helped was fewer trips through the
kernel: see `load-driver.md`. The nap is now 500 µs, to gather longer trains. That value was not tuned.
