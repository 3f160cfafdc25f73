# Bug 235: in a restored group, `unsafe-recover` took an empty disk for a replica

Status: fixed. Found by a tester of the operator's tools.

A group had been restored from the archive, and had archived more reports since. A shard lost three machines, and its other two started on empty disks.
`unsafe-recover` did not give the shard up. It went on from the moment of the restore, so queries left out the later reports with no error, their numbers were
given out again, and `status` said `healthy`.

A restored group's servers keep each log's first checkpoint beside their settings, and give it to any disk that starts empty. Such a replica has applied something,
so it counted as a survivor.

Now a replica that has never joined, and has nothing but that checkpoint, says that it is behind, like one that missed a move. The shard is then given up, and
begins again from its backup. That costs one case: a restored shard that loses three servers before it has made its first backup begins from nothing, and says so
to readers. The former group's folder is still whole then, so run `restore` again instead.

`empty_disks_count_as_lost_in_a_group_that_was_restored_too`, in the simulation's `given_up.rs`, shows it. Without the fix the query's answer is short.
