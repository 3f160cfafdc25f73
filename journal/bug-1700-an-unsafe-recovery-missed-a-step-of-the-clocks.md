# Bug 1700: an unsafe recovery missed a step of the clocks that only a backup had

Status: fixed from group version 3. Found by looking for the mistake of bug 1647 elsewhere.

The clocks went fast while two servers were down, and the other three were lost. After the unsafe recovery, a query of the lost reports' dates was empty, and exited 0.

**Cause.** The fix of bug 1113 took steps from the survivors' directory alone, though the backups have them too.

**Fix.** A shard that repeats its backup's revocations now also takes the dates of that backup's steps as lost.

**Test.** `histories/step_that_only_a_backup_saw.py`.
