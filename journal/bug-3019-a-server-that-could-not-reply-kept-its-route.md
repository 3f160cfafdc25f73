# Bug 3019: a server that could not reply kept its route

Status: fixed. Found from outside, with a routing rule in a network namespace.

A server lost its route towards the vehicles, and kept the one to its peers. Every `sendmmsg` failed, and its vehicles got no ack for the 45 s that we watched. It stayed `healthy`, so its route stayed.

**Cause.** Refusals were only counted. The announcer's probe is answered over loopback, which still worked.

**Fix.** If the kernel has refused replies for 100 ms, and has taken none in that address family, the server's health is `cannot_reply`. The announcer treats that as any other ill health, so if every server has it, all keep the route of last resort.

We chose each part by argument, and measured none of the alternatives.

| Question | Rejected | Chosen |
|---|---|---|
| How many refusals count | Most of them. A flood from addresses that cannot be answered would then put out a busy server, and follow the routes to the next | All of a family's. Those to port 0, which anyone can forge, are left out |
| What shows that it is over, with no vehicles left | A timer, which costs vehicles a retry at each trial. Or `connect`, which does not meet a firewall's rules | The last refused reply is offered again twice a second. At most one leaves, so it amplifies nothing |
| What if only that one address is unreachable | | The verdict lapses five minutes after the last refusal of a fresh reply |
| Whether the cap on slow servers applies | It would keep servers in the routes that serve nobody | It does not |

[Bug 3320](bug-3320-junk-put-a-server-out-of-the-routes.md) narrowed which refusals count.

**Not covered.** Replies that leave the machine and are then lost, a full send buffer, and a fault that spares some vehicles of the family. Vehicles that change their path get round those.

**Tests.** `hosts/server_that_cannot_reply_stays_healthy.py`, and those in `daemon/src/vehicles`.
