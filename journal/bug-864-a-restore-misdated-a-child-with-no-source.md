# Bug 864: a restore misdated a child with no source

Status: fixed. Found by a tester of restores. A query gave 0 of 20 reports, and exited 0.

**Cause.** The child took its parent's time, which goes on after the split.

**Fix.** It is named, and dated at its parent's last report, since no state records the split's time. So its lost span may begin early.

**Test.** `testing/reproductions/sources/child_with_no_source.py`.
