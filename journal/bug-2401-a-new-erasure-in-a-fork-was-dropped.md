# Bug 2401: a new erasure in a fork was dropped

Status: fixed. Caused by [bug 2341](bug-2341-a-repeated-erasure-took-later-reports.md)'s fix, and found by a tester of the latest fixes. No release has that fix.

A van was erased, snapshots were taken, and it reported a secret. The disks went back to the snapshots, and a client made a new call with `all`, which got 200. A restore from both sides served the secret.

**Cause.** An erasure that adds nothing is logged for a blackout only if `below` covers all the van's reports. The van had saved one between the client's count and its call, which is what `all` is for, but `may_mean_a_fork` never saw the scope.

**Fix.** A call with `all` is logged whatever its `below`, unless it may be a repeat.

**Test.** `histories/new_erasure_in_a_fork_is_dropped.py`.

## A fast clock

With `ahead`, the client's clock is 30 s fast. Its date is then not between the blackout and now, so the call is taken for a repeat. The tester found that 2 s did no harm.

A date in the future may also be a repeat's, from a fast clock before the blackout, and taking it for new would bring back bug 2341's loss. So the shard now [records every first call's date](bug-2402-a-repeat-across-a-recovery-took-later-reports.md#a-report-that-only-the-other-side-has), and compares it with no clock.
