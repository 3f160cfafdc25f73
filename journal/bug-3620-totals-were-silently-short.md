# Bug 3620: a command's totals were silently short

Status: fixed. Its author had stated it in the guide, and `command totals` printed a note. But the API and the exit status said nothing.

A shard counted a forgotten letter only if 8 of its mailboxes had that command, and kept 1,024 such tallies. So a small rollout lost vehicles from its totals as mailboxes forgot it.

| Option | Outcome |
|---|---|
| Count every command | A busy fleet sends millions to single vehicles, and every tally is in each checkpoint |
| Have the sender say that a call is part of a rollout | A later send of the same key to one vehicle would still be missed |
| Doubt all totals once a shard has forgotten anything uncounted | One vehicle with 33 commands would put every rollout in doubt |
| Look only among the mailboxes' spent ids | Those may go when the command expires, which is just when totals are read |
| **Have each shard show that it has missed none, or else say "at least"** | Built |

A shard can show that in three ways.

1. **It has counted from the start.** A tally now begins when the eighth letter is accepted, and is marked if none had been forgotten by then. This serves a large rollout for as long as the tally is kept.
2. **The sender's uncounted letters had all expired before the command was signed.** The shard keeps that one date for each sender, and raises it when a tally is pushed out too. This serves a quiet fleet, and a sender that only rolls out.
3. **The command has yet to expire, and no mailbox has spent its id.** This serves a small rollout beside busy vehicles.

A shard that never had the command does not know its dates, so each gives its facts, and the server that was called judges. A restore, an unsafe recovery and a shard that is given up also make totals lower bounds.

The stored layout was already fixed. So the dates are tallies under a reserved id, and the mark is a count of 0 for `queued`, which no forgotten letter can be.
An upgraded shard notes once how late the letters of earlier versions can have lived. One that commit 244e1462 founded does not, so its totals of older commands may be short.

**The cost.** A look at every mailbox of a shard, once for each rollout and once for each call, but only where that sender has had letters forgotten uncounted. Its time was not measured. Forgetting an uncounted letter may log one more mark.

**What is left.** A small rollout that has expired gets "at least" if its sender also has single commands that were forgotten meanwhile, though nothing may be missing. So does every command in a group that has given up a shard.
An id that was signed again after it had expired [could count twice](bug-3750-totals-counted-a-van-twice.md), which has since been fixed. The guide to commands states the two cases above.

`totals_are_exact_or_say_that_they_are_lower_bounds` shows all three ways in simulation, and `mailboxes/totals_of_a_slow_rollout.py` shows the output and the exit status.
