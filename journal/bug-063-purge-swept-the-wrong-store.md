# Bug 63: a purge was called done by a leader with a store of its own

Status: fixed.

Storms 13002247 and 77001212 found erased reports in the archive after their purge was done. The leader had swept, and backed up to, a store that no
other server saw.

Only the leader looked at the store.

A holder in another site now runs the same sweep, deleting nothing, and the purge counts only what both find. If they differ, `status` and `erase
--now` say so, and the leader sweeps and backs up again until they agree. It costs each purge one more listing.

`purge_sweeps_the_wrong_store.py` shows it. So does the simulation's `a_purge_is_not_done_on_the_word_of_a_leader_that_has_a_store_of_its_own`, which
fails without the second site. Both seeds pass, though any change to the servers alters what a seed does.
