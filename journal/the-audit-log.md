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
| **A file or standard output, with its own thread and buffer** | A call appends to memory. The unit, the image and `up` name a place. A bare `wrenfield server` has none, and logs changes as before |

When the buffer is full we lose lines and say how many. Refusing calls instead would let a full log disk stop gateways' acks and revocations. Changes have a second 8 MiB, so that a flood of reads cannot hide one.

Our first version refused to start if it could not open the file. Then the disk filled during a test, which showed that a full log disk would have kept a restarted server down. Now only a wrong path does.
