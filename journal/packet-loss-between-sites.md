# Packet loss between sites

With 2% of packets lost between sites, acks collapsed though no link was narrow. All frames for a peer took one TCP connection, and TCP takes each
loss for congestion. Its window settles near 1.22/√p packets: 8.6 at 2%, which is 200 kB/s over 60 ms. In `wan-loss.toml` the busiest leader must send
each follower more than that. A packet that is lost twice also stops everything behind it, heartbeats included, for longer than an election takes.

## The options

The trial was `wan-loss.toml` cut to 50 s: 20 s at 2%, and then 20 s at 5%. Each figure is one run of the dev profile on a crowded machine, with bulk already on credit.

| | Worst second's p99 at 2% | At 5% | Lowest acks/s, of 8,000 | Bytes a report between sites | CPU a report |
|---|---|---|---|---|---|
| One connection, CUBIC | 34.6 s | 25.3 s | 1,707 | 976 | 92 µs |
| One connection, BBR | 0.26 s | 16.5 s | 3,965 | 907 | 91 µs |
| **Stripes, CUBIC** | **0.29 s** | **0.50 s** | **7,380** | **685** | **96 µs** |

BBR is no answer even at 2%, since a stock kernel does not let an unprivileged process choose it.

With **stripes** (`daemon/src/mesh/stripes.rs`), a server whose connection keeps retransmitting, with no queue on the path, dials 8 to 32 more. It cuts its stream of frames into
pieces that fit their windows, so nothing waits in a socket. The receiver restores the order, and after half a round trip asks for a gap to be sent again on another stripe.
They close after 30 s without loss. In calm there are none, and the only cost is four `getsockopt` calls a second for each link in use. A server has at most 1,024, however many peers it has.
They have a protocol name of their own, and are not dialled until the group's upgrade is finalised.

These were not built, so we have no figures for them.

- **QUIC.** It would need a UDP port opened between all sites, and would move acks and retransmission onto the loop in calm too. Stripes met the goal without that.
- **One connection for verdicts and one for entries.** A verdict waits for its entries' commit, and it is the entries that do not fit a window. It would also add frames in calm.
- **Sending everything twice.** It doubles the traffic on a link that may be losing packets because it is full.

## The whole workloads

| | Goal | The first version | The last |
|---|---|---|---|
| `wan-steady-loss.toml`: 3% at one site; 2% everywhere | 1 s | 0.50 s; 0.37 s | 0.42 s; 0.23 s. Lowest acks 7,399/s |
| `wan-loss.toml` at 5% | 2 s | 2.39 s | 0.80 s. Lowest acks 7,539/s |

The machine was far busier for the first, so the columns do not show what the changes between them gained. A version in between had 0.67 s at 5%, but 1.99 s just as 2% began,
in a run whose driver was up to 269 ms late. Three changes were made together, by reasoning.

- With no stripe idle, the first version took the one with the fewest packets in flight. That is usually one whose only packet has been lost. It now takes the one used last.
- A gap was sent again whole, and so was often lost again. It now goes a packet at a time.
- The kernel's round trip includes delayed acks. So quiet links looked full and got no stripes, and gaps were asked for late. 40 ms is now taken off.

## What is left

- There is still one order for all of a peer's frames. A loss holds a verdict up for about one and a half round trips, and heartbeats do not overtake entries.
- A full link is told from a lossy one only by a queue of over 80 ms in the last 2 s. In `wan-backlog.toml`, stripes began 3 times during the backlog, and 18 times when the audit flooded the links.
- They also began twice with no loss, on a machine that had run out of cores.
- Two or three times in each run, a server was still put out of the routes as slow.
- Copies of history keep to one connection each, so repair is slow under loss.
- Stripes have been measured only at 8,000 reports a second on ten servers. The simulation does not model them.
