# Bug 63: a purge was called done by a leader with a store of its own

Status: fixed. Found by the review of 7bb62ac.

Storms 13002247 and 77001212 found erased reports in the archive after their purge was done. The leader had swept, and backed up to, a store that no
other server saw.

Only the leader looked at the store.

Every other holder that is up now runs the same sweep, deleting nothing, and the purge counts only what they all find. If they differ, `status` and
`erase --now` say so, and the leader sweeps and backs up again until they agree. It costs each purge four more listings, and a holder that cannot use
the store holds the purge up.

The first fix asked one holder in another site. Storm 77001212 then failed again, in a run where three servers had stores of their own for a time.

`purge_sweeps_the_wrong_store.py` shows it. So do the simulation's `a_purge_is_not_done_on_the_word_of_a_leader_that_has_a_store_of_its_own`, which
fails if nobody confirms, and `a_purge_is_not_done_while_any_one_holder_sees_another_store`. Both seeds are in
`storms_that_once_found_bugs_in_purges_pass`, though any change to the servers alters what a seed does.
