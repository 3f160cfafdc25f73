# The audit log

## The problem

In a new user's trial, an admin exported every van's track and no server logged it. Nor did any log a refused erasure or a revoked admin's call, and the changes that were logged had no result. A server is meant to take 5,000 queries a second, and nothing may hold up an ack.

## Where a line is made

| Option | Why not, or why |
|---|---|
| In the layer that checks roles, where the old line was | It runs before the result, and never for a connection that is turned away |
| After the handler returns | A caller could hide a change by hanging up, since that drops the handler and not the change |
| **A guard that writes when it is dropped** | It is made before routing, so no route can forget it, and a hang-up gives `abandoned` |

Reasons are logged only where the text is our own. A parser's message may quote the body, which can hold a report or the group secret.

## Where it goes

| Option | Why not, or why |
|---|---|
| The ordinary log | Its queue has 8,192 lines, and journald limits a unit's rate, so reads would push out warnings |
| The data directory | It would need no setting, but storage owns that folder and its space |
| A replicated log | Each read would become a write on five disks |
| **A file or standard output, with its own thread and buffer** | A call appends to memory. The unit, the image and `up` name a place. A bare `wrenfield server` [writes beside its configuration](a-second-look-at-access-and-commands.md#the-audit-log-of-a-bare-server) |

When the buffer is full we lose lines and say how many. Refusing calls instead would let a full log disk stop gateways' acks and revocations. Changes have a second 8 MiB, so that a flood of reads cannot hide one.

Our first version refused to start if it could not open the file. Then the disk filled during a test, which showed that a full log disk would have kept a restarted server down. Now only a wrong path does.

## What it costs

One client made 10,000 calls to a route that does not exist, at 5,400 to 8,300 a second, alternately to a server with the log and to one without. This was a development build on a crowded machine, so the figures are rough. We did not measure a release build, or real queries beside a fleet.

| CPU for each call, in µs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The API's thread, with the log | 37.5 | 32.0 | 37.1 |
| The same, without | 30.7 | 30.2 | 37.5 |
| The writer's thread | 0.33 | 0.26 | 0.31 |

All 30,000 calls had their lines, of 244 bytes each. The loop does none of this work. A server whose log was a pipe that nobody read, and one whose log was `/dev/full`, both counted their lost lines and went on acknowledging.
