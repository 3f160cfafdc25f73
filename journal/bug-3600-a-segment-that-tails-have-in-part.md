# Bug 3600: an unsafe recovery gives up a segment that tails have only in part

Status: open. Found while fixing [bug 3523](bug-3523-a-recovery-does-not-salvage-tails.md).

A part is salvaged whole or not at all. A segment that ends after the last tail is therefore given up, though tails have its start. That is the last flush, if it was made within four minutes of the loss, or a compaction that has taken it in.
Reads of it are refused as lost, so no answer is wrong. Its tails stay until their reports expire, or until the next purge.

By reading, two more cases end in the same way:

- A shard that has lost all five replicas begins again with one lost flush. That has what its backup had not flushed, and also [stands for all that came later](bug-188-a-given-up-shard-salvaged-what-it-never-counted.md).
- A tail that was sent after an erasure which the survivors had not heard of is not taken.

[A second look](a-second-look-at-salvage-roots-and-totals.md) found a third on real servers. If the store leaves one of a segment's tails out of its listings while a purge runs, the purge deletes the others.

A restore splits such a segment where the tails end, which gives later flushes other numbers. A running log cannot do that. Sending a tail at every flush would shorten the four minutes to seconds, for one more tail and backup a flush.

**Test.** `known_issue_3600_…` in the simulation, which is expected to fail.
