# Bug 2202: after a restore, the feed of commands said that results which it had given were missed

Status: fixed. Found by a tester of readers.

**How it showed.** A reader had all 40 of a van's results. After a restore that lost none, every run failed and asked for `--skip-lost`.

**Causes.** If a split was lost, the reader went back to the root, and was excused what had been forgotten before its cursors. But a forgetting's own number comes after the last letter's, so it is above a cursor that has read everything.
And a loss renumbers every letter. One that was then pushed out had a number beyond the cursor.

**Fix.** A cursor's `had`, from bug 2201, goes with it to the root. A renumbered result keeps its first number, and so does its mark. It is missed only if that is beyond `had`.
`had` follows the cursor, except while renumbered results lie ahead of it.

Not to renumber done letters would have been simpler. But a cursor of 0.2.0 relies on that to be given them again.

**Cost.** On group version 3, a byte for each letter, 9 more for a renumbered result, and 9 for each mark. A checkpoint has 4 MiB to spare for them.

**Tests.** `mailboxes/feed_of_commands_after_a_loss.py` with `split` and `pushed` failed without the fix. `unread` checks that a renumbered result which really was missed is still reported.

**Crowded shards.** At first a shard whose mailboxes were over half full kept no first numbers, though a rollout fills it with pending letters, which need none. The bound is now on the numbers themselves: 466,033 of them.
Beyond that the reader still fails, which is the safe side, and is told only that it is not known to have got the results. The test is `so_it_does_in_a_shard_that_is_over_half_full`.
