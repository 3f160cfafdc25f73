# Bug 2105: a fork's erasure took a later result

Status: fixed. Found by a tester of the fixes of bugs 2025 and 2027, which caused it together.

A van was erased, the group went back to snapshots, and the van gave a result. After an unsafe recovery, a restore from both sides destroyed that result.

**Cause.** The letters that both sides had were taken to run up to the recovery, though they had parted long before. And an erasure with no date was taken for one of all mail, though on group version 3 it means none.

**Fix.** The recovery bounds those letters only if no blackout parted the logs before its last report. Only a history from before version 3 erases all of them, whatever their dates.

That left a shard which saved no report between the return to snapshots and the recovery. It was known from reading, and then shown: two later results and a later command were destroyed.
It took a history of 0.2.0, or on group version 3 an earlier result that fast clocks had dated.

The recovery numbers every letter anew, so no position can tell those apart, and no date can under wrong clocks. So **the letters are now told apart one by one.**
The bound on shared letters spares any that was accepted after the blackout which parted the logs, and any result that the other history's own copy shows it never erased.
If both sides were given a result for one command, and one erased it, it is erased.

**Tests.** `histories/forks_erasure_before_a_recovery.py`, and `histories/forks_erasure_before_a_quiet_recovery.py` with `released` and with `fast`.
