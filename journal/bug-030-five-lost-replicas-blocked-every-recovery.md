# Bug 30: a shard that had lost all five blocked every other's recovery

Status: fixed.

`unsafe-recover` refused whichever servers it was given, and `rekey` never ended.

It demanded a replica of every log, and every rekey waits for every shard.

It now *gives up* a shard that has lost five holders and of which no other server has anything, and says so before it asks. The root key signs that, with the abandoned servers.
Such a shard never serves or moves, so rekeys, repair, enrolment and `safe-to` pass over it, and a read of it is refused by name.

The costs: the directory's format changes. `status` stays `stalled`, since those vehicles get no service. `vehicles` fails, a name in that shard is reported as unknown, and its archived reports are beyond erasure and retention.
A control group that has lost all five still needs a restore.

`commands/five_lost_blocks_every_recovery.py` and `a_shard_that_has_lost_all_five_holds_up_no_other_and_no_rekey` show it.
