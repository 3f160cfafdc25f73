# Bug 4088: a restore served reports that had expired

Status: fixed. Found by a tester of restores.

A leader renewed its backup when the manifest changed. An expiry that ends within a segment changes only the timeline, so for up to an hour a restore brought those reports back.

**Fix.** A backup is current only if it has the timeline's start, in a pause too. That comparison now names every field of the state, so that a new one cannot be missed. It costs one backup for each step of retention that expires anything.

**Test.** `an_expiry_that_ends_within_a_segment_is_backed_up_…`, in the simulation.
