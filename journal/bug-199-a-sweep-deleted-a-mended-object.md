# Bug 199: a sweep deleted the upload that was mending an object

Status: fixed. Found by the storms, with seed 172 at `90e22dba`.

A shard's latest backup named an object that the store lacked.

The store had seemed to lose an object, and the shard had uploaded it again under a new name. A sweep began before that was committed, found the listed object intact after all, and took the new upload for an orphan.
It deleted it just after the shard had listed it. On real servers an orphan has an hour's grace, so the mending would have had to take that long. The earlier version stayed in the store.

A sweep now keeps orphans while its leader is mending any object, or knows of one that is damaged.

That seed passes with the fix. `an_upload_that_may_be_about_to_mend_an_object_is_no_orphan`, in `storage/tests/disk/archived.rs`, tests the sweep's half, and fails without it.
