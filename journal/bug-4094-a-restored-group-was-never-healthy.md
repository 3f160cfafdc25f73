# Bug 4094: a restored group was not `healthy` until the step after the one that waits for that

Status: fixed. Found by a tester of restores.

A restore that takes an erasure from the list begins a purge, which waits for the old group's folder to be deleted. That counted as an archive that is held up, and so as disks that are filling up. But the guide has the folder deleted only once the group is healthy.

**Fix.** That wait is no fault. `status` names the folder beside the outstanding erasure, and any real obstacle is shown first. To swap the two steps would have had the operator delete the source of a group that is not yet known to be sound.

**Test.** `archive/restored_group_is_healthy_before_its_source_is_deleted.py`.
