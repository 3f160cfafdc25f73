# Bug 144: a peer's Raft messages and checkpoints crashed servers

Status: fixed. Found by review of the fixes of bugs 72 to 95.

Replication's messages had been fuzzed only through their parser. When forged ones were given to live replicas, 877 of 1,000 runs ended in a panic, at nine places. One heartbeat with a commit index
beyond the log was enough. The greatest term, a change to a membership with no voters, an entry that could not be read and a checkpoint that could not be read were saved first, so they came back at each start.

`raft` takes it on trust that a message could have come from an honest peer, and a server took the same of entries and of fetched checkpoints.

A replica now drops a message that no honest peer could have sent: one that commits or acknowledges beyond its log, has entries of no term or of a later term than its own, or counts to 2^62.
Every replica passes over a change of membership that is not the next step. An entry is read to its end before it is taken into the log, and a fetched checkpoint before it is saved.
The cost is that a follower decompresses and parses each entry twice, which has not been measured. Entries that can be read, and lie, are [bug 145](bug-145-a-false-entry-stops-servers.md).

`nothing_that_a_peer_says_of_a_log_crashes_a_replica`, `an_entry_that_cannot_be_read_is_never_taken_into_a_log` and `a_checkpoint_that_cannot_be_read_is_never_saved` show it, and each failed without the fix.
The first also passed 20,000 seeds, run once, and 6,000 more once it had slow disks and unsafe recoveries. `SEEDS` in the environment says how many.
