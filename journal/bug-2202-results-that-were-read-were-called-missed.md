# Bug 2202: after a restore, the feed of commands said that results which it had given were missed

Status: fixed in part. It is open in a shard whose mailboxes are over half full. Found by a tester of readers.

**How it showed.** A reader had all 40 of a van's results. After a restore that lost none, every run failed and asked for `--skip-lost`.

**Causes.** If a split was lost, the reader went back to the root, and was excused what had been forgotten before its cursors. But a forgetting's own number comes after the last letter's, so it is above a cursor that has read everything.
And a loss renumbers every letter. One that was then pushed out had a number beyond the cursor.

**Fix.** A cursor's `had`, from bug 2201, goes with it to the root. A renumbered result keeps its first number, and so does its mark. It is missed only if that is beyond `had`.
`had` follows the cursor, except while renumbered results lie ahead of it.

Not to renumber done letters would have been simpler. But a cursor of 0.2.0 relies on that to be given them again.

**Cost.** On group version 3, a byte for each letter, 9 more for a renumbered result, and 9 for each mark. A shard whose mailboxes are over half full keeps no first numbers, since its checkpoint may have no room. There the reader still fails, which is the safe side.

**Tests.** `mailboxes/feed_of_commands_after_a_loss.py` with `split` and `pushed` failed without the fix. `unread` checks that a renumbered result which really was missed is still reported.

**What is left.** `known_issue_2202_so_it_does_in_a_shard_that_is_over_half_full` shows that such a shard keeps no first number. We also ran the whole story once in simulation: a reader that had all 32 results was told of a missed one after a restore, and was not without the crowding.
That took over three minutes on a busy machine, so only the short test is kept.
