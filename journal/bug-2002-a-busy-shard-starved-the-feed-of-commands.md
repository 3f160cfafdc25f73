# Bug 2002: one busy shard starved the feed of commands

Status: fixed. Found by a tester of readers.

During a rollout to one site, a reader that took 0.3 s for a batch got none of another site's 40 results in 33 s. By then some had been forgotten for good.

The command left a shard only when a page had no change, and insisted on an answer from each. Shards now take turns of 250 ms, or one page if that takes longer.
One that does not answer only misses its turn, though each round still waits for that attempt to fail. No test covers that part.

`mailboxes/feed_of_commands_in_trouble.py busy` failed without the fix.
