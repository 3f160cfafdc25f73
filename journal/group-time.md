# Group time

## The problem

A key's life is measured in time, and wall clocks can be stepped, on one server or on all. A key must never live longer because of
it. Nor may a wrong clock push the group into the future, because floors in the log never come back down.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Each leader's wall clock | One wrong clock stretches a key's life, or raises a floor by a year |
| Time for each shard, carried by its log | After a blackout, three wrong clocks out of 480 strand a shard in a period for which nobody has minted a seed |
| The median of peers, continuously | Stepping most clocks steps the group. It also needs a steady exchange of messages |
| The control group founds time | After a blackout, every shard would wait for the control group |
| **Monotonic clocks; take the maximum of what peers say; read wall clocks only when nobody has the time** | |

Taking the maximum is safe because a frame can only be late: it may understate the time, never overstate it. So the time rides on every
frame's header for nothing. The group runs at the pace of its fastest clock, which can only shorten a key's life.

Three details each close a hole:

- A *starting* server takes the time only from an answer to its own question, within 500 ms. A frame that sat out a pause would set it behind.
- Stamps have nanoseconds, and are merged at the end of a turn. With milliseconds, rounding at each hop would ratchet the group forward.
- A new era begins at the latest time that a *majority of all* timekeepers has reached, not the median of those that answered.

## What failed

The first of those details was not enough. The answer took its time from the frame's header, which is stamped at the end of the turn before.
A server that woke from a pause answered promptly, with the time from before the pause. It took 4,707 seeds, and a check on retention rather than
on keys, to show it: the stale time matters only if that server was the last to keep it and dies before its next frame. The answer now carries its own reading.

Nor was it applied everywhere. A server that already had the time took a *later era* from any frame's header. A frame that had sat out a partition
then gave it that era's name with a time from long before. If the era's real keepers had died meanwhile, the restarted group learnt the time from that
server, saw no new era, and accepted a key for as long again as the frame had waited. It takes two cold starts that one server survives, and wrong clocks,
which one random storm happened to line up. An era is now taken only from a prompt answer, as at a start, and `tests/clocks.rs` tells the story.

## What it costs

After a blackout nobody knows how long it lasted, so every key is given up and every vehicle handshakes. Trusting wall clocks would avoid that
when they are right, but a step back by less than the blackout's length cannot be detected. The promise outranks the cost.
(Later, [only the keys were given up](blackouts.md).)

Group time is never pulled back towards the wall clock. Reports were first dated by it, which was a mistake: see [wrong clocks](wrong-clocks.md).

## Evidence

The simulation steps any number of wall clocks by -25 h to +55 h, around blackouts, and checks every ack against true time.
