# Bug 3750: a command's totals counted a van twice

Status: fixed. Found by [a second look at salvage, roots and totals](a-second-look-at-salvage-roots-and-totals.md).

A mailbox takes an id again once its first copy has expired and is forgotten. The shard's tally outlives both, so it still counted that copy beside the new one. A key that was signed twice for 40 vans had totals of 80, which were given as exact.
The guide said that earlier copies count only until they expire, but nothing took them out.

**Fix.** A shard that accepts an id whose tally has expired empties that tally, since nothing says which vehicles it has. It counts no copy that had expired by then, and the totals are lower bounds from then on.
The stored layout is fixed, so the date of that is kept as the tally's count of `held`, which no forgotten letter can be. Of two copies of a tally, the one with the later date stands. So a page of a split may still come twice, and a sibling's copy of the parent's tally is passed over.

| Option | Why not |
|---|---|
| Refuse the id while its tally is kept | A quiet shard would refuse it for ever |
| Drop a tally when it expires | That is just when totals are read |
| Empty it whenever the dates differ | A sender that signs each call anew would lose its counts in the middle of a rollout |

The first fix left two ways to count twice, which reading showed.

- A tally had only the latest expiry of its copies, so it was not emptied when only the earlier ones had expired. If they differ, it now keeps the first too, as its count of `offered`.
- One child of a split may have pushed out the parent's tally, and so have nothing to empty. The sum now leaves out a tally that any shard below it lacks.

**Tests.** `mailboxes/totals_count_a_van_twice.py`, and `a_parents_counts_are_left_out_once_either_child_has_dropped_them`.
