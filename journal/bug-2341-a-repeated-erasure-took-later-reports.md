# Bug 2341: a repeated erasure made a restore destroy later reports

Status: fixed. Caused by [bug 2223](bug-2223-an-idle-erasure-was-not-recorded.md)'s fix, and found by a tester of operators' tools. No release has it.

A client erased a van's report, and the van reported again. The disks went back to snapshots, and the client repeated its call. A restore from both sides then destroyed the later report, even if both had it.

**Cause.** A shard that has had no mail does not record a call's `commands_before_ms`, so it did not know the repeat. It logged that as the first erasure since the blackout, which means all of the other side's earlier reports.

**Fix.** An erasure that adds nothing is logged for a blackout only if it is of all the van's reports, and cannot be a repeat.
It may be one if an earlier erasure has the same `below`, unless its date lies between the blackout and now.

That left a client who gives 1 for an empty mailbox, as `wrenfield erase` did, and whose repeat still lost the report. So the command now gives 2, which says that the call is new. The shard records 1 as before.

**Cost.** A client's new call with the same `below` is taken for a repeat if its date is from before the blackout or in the future. It then spares the other side's reports, as a repeat does.

**Test.** `histories/repeat_in_a_fork_takes_later_reports.py`, also with `shared` and `undated`.
