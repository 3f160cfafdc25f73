# Bug 190: an erased vehicle of a lost shard seemed to have sent nothing since

Status: fixed. A tester of the archive's fixes found it.

A vehicle's first 5 reports were erased. It saved 20 more, and its shard lost all five replicas and was given up. A query then exited 0 with no report, where it should have been refused as lost.

In such a shard a query is led one report past the count, and is there told of the loss. A query that began among erased reports was moved past them, and lost that extra one. It now keeps it.

`erased_van_of_a_lost_shard_seems_silent.py` was broken before the fix, and holds after it.
