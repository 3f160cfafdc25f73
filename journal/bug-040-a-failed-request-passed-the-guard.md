# Bug 40: one failed request turned off the guard against snapshots

Status: fixed. Found by the review of 7bb62ac.

A group was put back from snapshots, and its archive's folder was mounted 3 s late. The shards went on, and replaced the backups that had the later revocations. Five of five revoked vehicles then got in.

A leader asked the store once, and took an error, or 5 s of silence, for an answer that there was no later backup. An empty mount point also passed for a store with no backups.

A leader now asks every second until the store answers and has the group's mark. It does nothing meanwhile, and so writes no backup. `status` says so after 5 s.

**This costs availability.** After a blackout, a shard acknowledges nothing for as long as its leader cannot reach the store, where it used to wait for 5 s at most. `restore --in-place --revoked FILE` opens a group whose store cannot be waited for.

In the simulation, `snapshots_whose_store_is_down_serve_nobody_and_keep_the_later_backups` shows it, and `the_root_key_opens_a_group_that_is_waiting_for_a_store_which_has_gone` shows the way out. So does `store_hiccup_loses_revocations.py`.
