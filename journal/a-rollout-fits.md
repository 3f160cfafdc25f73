# A rollout fits

**Bug 3025.** One sender sent a command to 140,000 parked vehicles of one shard. 129,000 were queued, and another sender's command was then refused until an operator split the shard. `status` said nothing.

## Making room

A pending letter counts for 260 bytes: 32 for its mailbox, 36 for itself, and 192 for its longest result. A shard has 32 MiB, and may have 1.5 million sessions.

| Option | Verdict |
|---|---|
| Let the limit grow with the sessions | The first plan, dropped before it was built. It is 390 MB at 1.5 million. Every checkpoint encodes all of it, and a peer refuses a state of over 48 MiB, so such a shard could not be repaired |
| Keep no room for results | It only doubles the count, and results could then be refused |
| Keep one letter for all of a rollout's vehicles | Each has a signature of its own, and one over "all" [was rejected](commands.md#choices) |
| **Split the shard** | It keeps each checkpoint as small as it was. The price is that shards never merge |

A leader asks for a split at 24 MiB, if over 32,000 letters are pending and it has over 32,000 sessions. So ended letters split nothing, and a sender cannot make more than one shard for each 16,000 vehicles or so.
The planner allows 16 open shards a server for this, where load gets 4. With 4, thirty servers would hold 15 million letters, and the target is 25 million vehicles.

`command send` sets aside the vehicles that were refused, goes on with the rest, and tries again every 10 s. So all full shards wait out their windows together.

`mailboxes/rollout_fills_mailboxes.py` enrols the 140,000, fills the shard with splits off, and then turns them on and repeats the rollout. All of that took 74 s, in a development build on a busy machine.
**Two million was not run.** By arithmetic, 24 MiB is 96,800 letters, so they end in 21 to 42 shards. A shard of 1.5 million halves four times, each after a window of a minute, and five servers make those 15 splits one at a time.

## Sharing it

| Option | Verdict |
|---|---|
| An equal share of the 32 MiB for each sender | Each new sender would shrink every rollout, though most send little |
| **A reserve of 4 MiB beyond it, shared equally** | Nothing changes until a shard is full. Only then does a call count its sender's pending letters, in one pass over the batches |

This alone lets the second sender through in that script, while splits are off. Sixteen commands from one sender shut others out of one mailbox in the same way, so a full mailbox takes one from each sender that has none there.
That stops at 24, since a vehicle remembers only 32 ids.

The reserve ends at 41 MiB, to keep checkpoints within their limit. A sender that set out to fill it with the ids of ended commands could do so. Revoke it.

## Totals

Each batch counts its letters by state in memory, so a shard answers with one pass over its batches and no list of vehicles. A call asks every open shard once. Its time was not measured.

A shard that is over half full forgets an ended letter after an hour, so those counts alone would lose a large rollout's `done` and `failed` long before it ended.
The shard therefore logs a count of the letters that it forgets, under its own bucket. Counts only rise, so a page of a split may come twice. Both children keep their parent's, and the server that adds them up takes each bucket once.
`mailboxes/totals_outlast_their_letters.py` holds that through two splits and a blackout. A parent [forgets nothing](a-second-look-at-access-and-commands.md) between its close and its child's import, since neither would count that. Where a shard has not counted, totals now [say so](bug-3620-totals-were-silently-short.md).
