# Bug 30: a shard that had lost all five blocked every other's recovery

Status: fixed. Found by the review of 7bb62ac.

`unsafe-recover` refused whichever servers it was given, and `rekey` never ended.

It demanded a replica of every log, and every rekey waits for every shard.

It now *gives up* a shard that has lost five holders and of which no other server has anything, and says so before it asks. The root key signs that, with the abandoned servers.
Rekeys, enrolment and `safe-to` pass over such a shard until its log has begun again.

The costs: the directory's format changes. Bugs 119, 121 and 123 followed from it.
A control group that has lost all five still needs a restore.

`commands/five_lost_blocks_every_recovery.py` and `a_shard_that_has_lost_all_five_holds_up_no_other_and_no_rekey` show it.
