# The model of splits

A split hands a range of sessions from one Raft log to two others, while a fourth log, the control group's, keeps the directory. The orders of
events that matter need two or three rare faults within a few round trips of each other, so random storms would seldom draw them. The design was
therefore attacked on paper, and then checked exhaustively in [`testing/models/splits`](../testing/models/splits/src/main.rs).

## What a state holds

The quorum model already shows that a log behaves as one state machine, so here each log is one. Three more choices keep the states few.

- **There are no messages.** A packet or a call may reach any shard at any time, which covers loss, repeats and wrong routes at once.
- **There are no leaders.** Each step may go by any directory that was ever committed. That is more than a real leader can do, and it stands for
  a change of leader and for an old disk alike.
- **There are no logs.** To lose a tail, the model keeps a copy of a shard's state from the moment that two voters were cut off, and an unsafe recovery goes back to it.

"A split can always finish" is checked as the absence of a deadlock. Every step that servers repeat moves something forward for good, so it is enough that
each state with no such step left is a finished one.

The directory is the servers' own `Layout`, changed by their own functions. A shard's steps are written again for the model, since the real ones
need a Raft replica and a clock. So a change to those rules must be made in both.

The first version had a small directory of its own. With the real one, which also records that a child has opened, and with the feed's real rule, the scenario
"lost directories" went from 0.4 million states to 1.6 million. Two splits, two reports, a reader and an unsafe recovery of two logs had taken 3.4 million, and now did
not finish within 100 s, so that scenario became two smaller ones. The nine scenarios had 10.5 million states, before [children granted nonces](bug-1621-only-roots-grant-nonces.md). With the 25 planted flaws, they
take 146 s of CPU. On 8 threads of a machine that was shared with compilers, that came to 87 s. A slightly smaller version took 44 s.

## What was wrong

Most of these were suspected on paper, and the model confirmed the fault and the fix. Each is now a planted flaw, whose shortest trace `--trace` prints.

| The rule as first designed or written | What goes wrong | The rule now |
|---|---|---|
| A child imports once its parent has closed | A child that was dropped, or a second log that a thief started under the same id, opens too | `Close` names each child's id and its log's random number |
| A parent that lost its `Close` repeats it if its directory shows ready or open children | The directory may be from before the unsafe recovery, or the children may have closed since | It waits for a directory of the new series, and any phase from `Ready` on counts |
| If the control group also lost `Ready`, an open child's report restores it | The parent accepts meanwhile. And the child is dropped before it is heard, since one of its servers is among the lost | A replica takes no `Open` until its own directory shows `Ready` |
| A child that is not listed and has not opened is deleted | Its parent's `Close` may have survived where `Ready` did not, and then the range stops for good | Only a child of the latest series is deleted |
| A parent closes once | A thief can have it close to children that are then deleted | `recover` abandons them under the root's signature, and the parent names others |
| Any leader may draft `Open` or `Close` | With an old directory it revives retired keys, or misses the shard's own children | No leader acts on a directory from a series before its log's |
| `Close` freezes the parent's key state | A closed root does not skip the nonces that an unsafe recovery lost | Only the sessions are frozen |
| Only queries notice that a parent has lost reports that its child counts | The feed passes over them in silence, and so it does if an import starts again | A child keeps the latest end that it was ever given, and refuses an earlier cursor |
| A cursor of a shard that is not listed is tried again | A reader that was sent to a child by a lost `Close` waits for ever | It is an error if the id is from an earlier series |

The last was found by the model alone. The paper attack had asked for exactly the retry that causes it.

## Wrong guesses

- The attack asked that a parent's replica should refuse `Close` until its directory shows `Ready`. The model keeps every promise without that,
  since the parent's report lists the children again.
- A parent that closes on children that are only pending was expected to give a session two shards. It does not, since a child imports nothing until it is ready.
- The attack wanted each cursor to carry the id of a `Close`. The position that it already has is enough, if the child compares it on every page.
  A version of the model that compared it only on the first page skipped a report after two unsafe recoveries.
