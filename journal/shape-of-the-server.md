# The shape of the server

## The problem

The `server` crate had grown by three quarters, and three things made it hard to change safely.

- **One type was passed everywhere.** `Local` had 21 public fields and was an argument of 119 functions, 73 times as `&mut`. Any of those could
  change a route, the clock or the directory, and a signature did not say which did.
- **Imports ran in circles.** The Raft group imported the control group, which imported the slow-server detector, which imported the Raft group.
  The list of messages imported from the shard and the detector, and the disk's interface from the shard.
- **Only a comment kept an ack behind its commit.** A leader built the very `Verdict::Saved` that goes on the wire, and had a method at hand
  that would send it at once.

## What replaces `Local`

Only the last option was built.

| Option | For | Against |
|---|---|---|
| Rename it, or pass one struct of borrows | Short signatures | Any function can still do anything |
| Every part takes plain values and returns outputs | Each can be tested alone. The receiver and history are now like this | For the rest, a second list of messages and a driver to copy it into the first |
| Three values, split by who may write them | A signature says whether a function sends, counts or only reads | Longer argument lists: the change added 323 lines |

- `Context` is what the server knows, and parts only read it: 111 functions take `&Context`. Twelve take `&mut`, because a committed entry can bring
  a later time or directory, and so can an operator's signed change. We could have returned those as outputs, but they would then take effect later
  in the turn, which is a change of behaviour.
- `Rpc` alone chooses routes. The cache of leaders, the relays and the outgoing frames are private to it.
- `Load` has the counters and the shedder. A function that needs only one of those takes only that.

Each part has its own random numbers, drawn from the server's seed. The set of slow peers was a copy of what the detector knew, and is gone.
The Raft group still takes all three values, since it is where the parts meet.

## Layers

The table of modules in `lib.rs` is an order, and `tests/layers.rs` fails if a module imports one above it. The test reads that table, so the map
cannot go stale. Separate crates would have the compiler do this, but would make most private types public. Cycles within one row of the table
are not checked.

Most upward imports were a type in the wrong place. Whatever crosses the network went down to `messages`, `Checkpoint` to `shard::state`, and
`Outbox` up above the receiver. The detector is now given replicas, and does not know what holds them.

## The proof of a commit

`Verdict::Saved` has a field of type `Committed`, which only `replication::CommitQueue` can make. The queue proposes the entry itself, and gives back
what waited for it, with the proof, once that index is applied in the same term. A leader decides on a `Verdict<Uncommitted>`, which no message can
hold. The proof takes no bytes, so the wire is unchanged.

A private type inside `server` would have been smaller, but a `compile_fail` test cannot name one: it would fail for the wrong reason, and so pass.
We planted three bugs. Sending a withheld verdict as it is does not compile. Ignoring the term, and releasing one index early, each fail a test.

The type stops mistakes and not intent. A receiver must decode the proof and copy it, so code could forge one that way. A withheld reply to a
command, such as a grant of nonces, waits in the same queue but carries no proof.

## How we know that nothing changed

We patched the simulation to hash every frame between servers, with its time and its two ends, and ran the same storms before and after.

| Change | Seeds | Frames | Result |
|---|---|---|---|
| The proof of a commit (`36493a8`) | 24 | 2.8 million | The same |
| Moving files, and replacing `Local` (`da255f7`, `ac8301a`) | 24 | 2.8 million | The same, with the parts' random numbers patched to come from one stream as before |
| Splitting files (`049018c`) | 16 | 1.9 million | The same |
| The last renames, and moving two choices of route into `Rpc` (`a48845f`, `fde1185`) | 16 | 1.9 million | The same |

Two things went wrong on the way. The patch once stopped compiling, and the script ran the last binary again, which of course agreed with itself.
And the hash is not quite repeatable: one commit gave the same hash in three runs of 24 seeds and another in a fourth, with equal counts of frames,
reports and faults. The first comparisons of the second and third rows differed in that way, and the table gives the later ones, made frame by frame. So a few
bytes of some frame seem to depend on more than the seed. We did not find which.
