# Bug 1051: a restore ignored parts that no manifest listed

Status: fixed. Found by the judge of restores from random sources, `testing/reproductions/sources/random_sources.py`.

A listed object was garbled, and no disk had its reports. The store still had an earlier upload with five of them, which a compaction had overtaken. The restore named the loss, and did not use that upload.

Once the judge copied running servers, it found the same mistake far more often on disks. A checkpoint is saved at a flush, so only the log tells of a later compaction, and that may be copied at another moment.
The disk then has pieces of a large segment that nothing lists, and all of that shard's local history was lost.

**Fix.** `restore/src/unlisted.rs` takes reports from any such part. An upload needs a voucher under a key that has not been ended, and is tried last.
Forks give out the same ids, so a part is believed only up to the first blackout or cut after its own reports. Parity is decoded without a manifest, since a part's header gives its length.
If the part has reports that no state counts, the sessions are counted on to them. Nothing else is known of that time, so its dates are a lost span.

**Cost.** A restore reads each unlisted part once before it asks.

**Tests.** `sources/upload_that_no_backup_lists.py`, and the judge, which now counts every sound part.
