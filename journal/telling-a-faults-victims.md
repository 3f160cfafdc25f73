# Telling a fault's victims

The worst second's p99 is over the whole fleet. A server has a fifteenth of the drill's vehicles, and only those that report in the first tenth of a second are hurt once routes are quick.
That is under 1%, so the fleet's p99 can read 130 ms while they wait 400. The drill therefore also gives the p99 of those that lost their receiver, or only their leader.

| How to tell who lost a receiver | Verdict |
|---|---|
| Whoever retried | No. That chooses by the outcome, so a design that retries less would look worse |
| Work out each vehicle's server from its address, in the judge | No longer possible, since a vehicle now changes its port and address |
| The driver notes where calm routes lead, whenever a vehicle's path changes | Chosen. It asks the router's own table, so the two cannot differ |

Leaders come from one `status`, half a second before each fault.

Our first window began at the fault. It missed the reports that were under way, which wait longest, and took their retries by another path for first tries. It now begins 0.1 s sooner.
An event's window also used to last for 10 s after it healed, and so took in the next event's worst second. It now ends a second before that one.

To starve a server, we weighed `nice` beside a busy loop, which cannot be undone without root, and pauses at a fixed beat, in which a server with many cores just catches up.
The drill instead pauses it whenever it has used more than a share of what it used in the second before.

The router's further addresses each have threads of their own, as the address for backlogs does. A site's own router may hear of a death sooner than other networks do, so the router keeps two beliefs about each server.
