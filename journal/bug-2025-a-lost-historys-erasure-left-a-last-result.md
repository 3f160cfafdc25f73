# Bug 2025: a lost history's erasure left a last result

Status: fixed. Found by a tester of restores.

[Bug 1801](bug-1801-a-lost-erasure-left-an-earlier-result.md) remained if no report had followed the result.

**Cause.** The shared letters were taken to end with the last shared report. A recovery that holds any command also numbers every letter anew.

**Fix.** They now run up to the recovery's own entry.

**Test.** `histories/lost_erasure_and_mail_under_wrong_clocks.py earlier quiet`.
