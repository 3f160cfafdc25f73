# Bug 26: a roll stopped a shard that had been added again

Status: fixed. Found by the review of 7bb62ac.

After `restore --in-place` and a repeated `add`, the next `root roll` stopped the added shard, with even odds.

The folder kept the lost history's confirmed claim beside the new one, and the roll published both. The lower log number won.

The folder now forgets a claim that the group's claims supersede. A claim that only the folder has is never confirmed again: a roll makes it a reservation (bug 42), and `recover` passes over it if the group has another.

`commands/in_place_leaves_a_claim_that_stops_a_shard.py` shows it. So does `sites_that_a_restore_has_lost_get_their_own_prefixes_back_with_their_revocations`, which rolls from a copy of the folder that has only the lost claims.
