# Bug 2027: an earlier release's lost erasure left a result

Status: fixed. Found by a tester of restores.

[Bug 1801](bug-1801-a-lost-erasure-left-an-earlier-result.md) remained for an erasure that 0.2.0 had made.

**Cause.** That release erases all of a vehicle's mail, and records no date for it. The restore took that to mean no mail.

**Fix.** An erasure from before group version 3 takes all the letters that both histories had.

**Test.** `histories/lost_erasure_and_mail_under_wrong_clocks.py earlier released`.
