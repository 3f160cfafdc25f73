# Bug 239: a version of the table had both histories

Status: fixed. Found by a tester of the clients.

The lost history had split a shard. The keeper's first round after `restore --in-place` committed the parent's new objects, and only later removed the lost children's. The version between had two reports under one sequence number. If the keeper was killed there, that stayed the latest until the next round.

The keeper made one commit for each shard. It now makes one for each prefix, which holds all of a vehicle's reports. That also covers a child whose id has been given out again. The cost is that a backup which cannot be read holds up all of its prefix, and not only the shards after it.

`histories/table_has_both_histories_at_once.py` shows it.
