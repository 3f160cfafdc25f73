# Bug 1350: a report that was lost with a split shard's parent was acknowledged

Status: fixed. Found by a tester of the fix of bug 873.

A van missed an ack, and its shard split. The children's backups arrived, and the parent's did not. The restored group proved to the van that its report was saved, and the van erased the only copy.

**Cause.** A child took from its parent only the losses that the parent's own state counted.

**Fix.** The positions between the parent's last report and those that the child inherited count as lost too.

**Test.** `sources/held_report_lost_with_a_parent.py`.
