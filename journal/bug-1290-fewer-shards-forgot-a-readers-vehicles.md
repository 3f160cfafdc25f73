# Bug 1290: a run with fewer shards forgot which vehicles the other cursors were for

Status: fixed. Found by a tester of clients, by reading. Another showed it on real servers, as bug 1423.

The fix of bug 923 saved a limited reader's vehicles only for the shards of the latest run. After one run with `--shards`, a vehicle that was added under another shard was skipped in silence.
The lists of cursors that a run leaves alone are now kept. The test is `a_run_with_fewer_shards_remembers_what_the_other_cursors_have_passed`.
