# Bug 117: a restore did not read its copies back

Status: fixed. Found by review of earlier fixes.

If the store garbled a copy that `restore` had it make, the command succeeded, and said to delete the former group's folder. That had the only good copy.

`storage::restore::salvage` checked each copy's length alone. Every try also went to one name, so a request that arrived late could replace a copy that the new group listed.

The command now reads every copy, those of an earlier run included. It takes one that has the backup's checksum, or else the same checksum as its original, which may itself be damaged
and yet partly readable. It deletes any other and tries again, and fails after five tries. No name is written twice: only the first try of the first run has the original's name, the
client does not repeat the request, and the new group's manifest lists the name that was checked.

The whole archive now passes through one machine before the new group can start, and again if the command is run again. That has not been timed. The other option was to have the new
group's leaders read what they inherit. It would start sooner, but needs new state in every shard, and a way to copy from a folder that the operator may already have deleted.

`a_restore_fails_while_the_store_garbles_its_copies_and_loses_nothing_when_it_is_run_again` and
`a_restore_that_is_run_again_trusts_no_earlier_copy_and_no_late_one_replaces_what_it_lists` show it.
