# Bug 9: a lost write passed for a torn one when its record was damaged too

Status: fixed. Found by the review of 7bb62ac.

A server's last write and the newer copy of its record of synced lengths each had a flipped bit. It fell back on the older copy, counted as a voter, and a query was short.

A copy that failed its checksum was always taken for torn. To call a bad copy and a bad tail damage would not do: a purge saves the record while a write is unsynced, so one power cut can tear both.
It would also miss a last write that was lost whole.

Each copy now begins with a stamp, in a sector of its own, that says where the log ended. If the rest of the copy is lost, the stamp is used. If both are, the log may have lost anything, and its replicas start blank.

**What it costs.** Storage's small files are now of format 9. A server one of whose two copies is deleted, or unreadable, now counts as lost until it has caught up.

The tests are `the_loss_of_the_last_write_is_noticed_whatever_befalls_either_copy_of_its_record` in `storage/tests/disk/log.rs`, and `saved/known_copy_still_counts.py record`.
