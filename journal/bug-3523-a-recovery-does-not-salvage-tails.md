# Bug 3523: an unsafe recovery gives up reports that tails have

Status: open. Found by [the check of the store](the-check-of-the-store.md).

With three of a shard's five disks gone, the other two cannot decode its local history. The store has all but the last minutes of that in tails, but salvage reads only archived objects. In the test the group kept none of 20 reports.
Those reads are refused as lost, so no answer is wrong. The tails stay until their reports expire, or until the shard's next purge deletes them.

A restore from before the recovery can use them all. A later one may not, since it takes no tail that it cannot show to be of the surviving log: it had 26 of 35 reports in one run.

A fix would have salvage make a part from the tails that cover its positions, as a restore does.

**Test.** `archive/recovery_gives_up_what_tails_have.py`, which is expected to fail.
