# Overload, or a narrow path?

**The problem.** A saturated server drops datagrams in silence, and so does a link that cannot carry long ones. After two long packets were lost, a vehicle
sent short ones until one passed, which under overload one always does in the end. Two such passes made it halve its packets for ten minutes. Short packets cost
a server more for each report, so the fleet answered overload by making its traffic dearer.

Reading the code showed a second fault. A Busy was ignored if its packet had already been sent again, and an overloaded server usually answers that late.

## Options

| Option | Verdict |
|---|---|
| Do not look for narrow paths | A vehicle behind one would never send its backlog |
| Have servers always answer Busy | Worth doing, but a full socket buffer drops datagrams before a server sees them, and firmware cannot be mended later |
| Take any Busy as proof that the path is wide | A vehicle on a narrow path to a busy shard would start its search over each time. So a Busy proves only the length that it answers, and makes the next packet a full one |
| Forget all evidence when a short test is lost | On a link whose round trip is longer than the longest timeout every test seems lost, and the size would never be found |
| **Ask for more evidence after any sign of overload, and try the full size again after 2 s** | Chosen. [The protocol](../docs/protocol.md#a-narrow-path) has the rules |

The first four were rejected on paper. We built three ways to space the tries of the full size. The rig is that of `crates/protocol/vehicle/tests/protocol`: 200 vehicles each
report twice a second for a minute, while packets or their answers are lost at random.

| | Still sending short packets 10 s after a loss of 51% | After 75% | On a path that is narrow, with a round trip of 2.5 s |
|---|---|---|---|
| Before: once, after ten minutes | 90 | not run | |
| Twice as long each time | 0 | 3 | not counted |
| The same, but at most 8 s while short packets are lost too | 0 | 0 | 164 packets wasted in five minutes |
| **The same, but only a second longer while short packets are lost too** | **0** | **0** | **Under 60** |

That rig shows the wrong guess but not its cost: it sent 1.29 datagrams a report before and 1.20 after, since its losses do not depend on the load.

## On a real group

One site's 400,000 vehicles report ten times as often for 20 s, which offers its one server 800,000 reports a second. These are one run each, on a machine of 32 cores
whose load average was 30 to 60 from other work. The driver ran late in both, by 1.3 s and 0.3 s at p99, so trust the first column most.

| | Datagrams a report | Acks a second while the queue stands | The queue is gone at |
|---|---|---|---|
| `40f9010` | 3.49 | 183,000 | 123 s |
| With these rules, just before they became `eae68fa` | 1.60 | 350,000 | 64 s |

The aim was at most 2 datagrams a report. Clearing the queue sooner is now up to the server.
