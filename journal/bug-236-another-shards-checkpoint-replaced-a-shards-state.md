# Bug 236: another shard's checkpoint on one disk replaced a shard's state everywhere

Status: fixed. Found by a tester of the core.

On one stopped follower, a shard's checkpoint file came to hold another shard's, as after a write that lands in the wrong place. If that was later than the
shard's own log, the follower won an election, and all five replicas took on the other shard's state. No acknowledged report of the shard could then be read.
In the control group's place, the same file stopped the server at every start.

The file passed its checksum, and did not say whose it was.

Now it ends with the group and the log. One that names any other is set aside as damaged, and the scrubber writes it again. It costs about 12 bytes a file, and
changes the format of those files.

`a_checkpoint_that_is_another_logs_counts_as_damaged`, in `storage/tests/disk/log.rs`, fails without the fix.
