# Bug 865: a restore dropped a log after a gap

Status: partly fixed. Found by a tester of restores. Revoked vans were served.

**Cause.** A log that began after its checkpoint ended gave no entries, and was not called damage.

**Fix.** The disk is named, and the log's revocations, replaced keys and erasures are taken. The command then says to keep the old disks.

**What is left.** That log's reports are still lost, unless another disk has them. To keep them, entries would have to be applied to a state that lacks the gap's registrations, erasures and splits.
We have not tried that. Copying `log/` before `shards/` leaves no gap, and the guide now says so.

**Test.** `testing/reproductions/sources/log_later_than_its_checkpoint.py`.
