# Bug 3601: an unsafe recovery took five lost learners for voters

Status: fixed. Found by a review of [bug 3581](bug-3581-an-unsafe-recovery-waited-amid-a-move.md)'s fix, by a reader who had not written it.

That fix only adds refusals, so it deletes nothing by itself. But its advice is to name a survivor as lost, which gives up that copy. So it must refuse only when that survivor cannot lead.

A replica reported its learners and its outgoing voters as one set. A move to five new servers begins with five learners, and ends with the five old voters as learners.
If those were lost, every sound voter counted as unable to lead. An operator who followed the advice each time would have given up a shard that had lost nothing.

**Fix.** A replica reports its `electorates`: each set of voters from which it needs a quorum, by what it has applied and by the rest of its log. It is named only if one of those is wholly lost, and no other survivor's log is as long.

| Case that bug 3581 left open | Now |
|---|---|
| A survivor also lists a living learner | It cannot happen, since a joint membership has no learners |
| It applies the change of voters after the command has asked it | Its report has the entries that it has yet to apply |

A server of 0.3.0 reports no electorates, so its recovery waits, as it did in that release.

**Tests.** The last two in the directory's `heirs.rs`. No test has a real replica report a change that it has yet to apply.
