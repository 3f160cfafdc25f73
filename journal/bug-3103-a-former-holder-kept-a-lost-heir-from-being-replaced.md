# Bug 3103: a former holder kept a lost heir from being replaced

Status: fixed. Found by [running a scripted simulation on other seeds](scripted-simulations-on-other-seeds.md), on 2 of 13.

A shard had just moved off a server when all five of its holders were lost, so it was given up. That server had yet to delete its replica, and became one of the shard's stand-ins.
The heir was then lost too. A second `unsafe-recover` saw a holder with a replica, and named no new heir. But that replica was of the old log, and no voter in it, so the shard waited for ever.

**Fix.** Until a shard has begun again, only a replica of its heir's generation counts as one to go on from. A server with any replica is still not made the heir.

**Tests.** `a_lost_heir_is_replaced_though_a_former_holder_has_kept_its_replica` runs the two seeds. `directory/tests/layouts/heirs.rs` builds the case, and so needs no seed.
