# Bug 873: a restored group acknowledged a lost report

Found by a tester of restores. A van erased the only copy.

**Cause.** The running hash was changed only for unarchived positions.

**Fix.** It is also changed if the session's last report is in a lost part, or a missing or garbled object.

**Test.** `testing/reproductions/sources/held_report_in_a_lost_part.py`.
