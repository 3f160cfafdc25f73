# Bug 2221: the table listed a forgotten split's reports

Status: fixed. Found by a tester of operators' tools.

After an unsafe recovery had forgotten a split, the table had two reports under one sequence number: the parent's later one, and a child's given-up one.

**Cause and fix.** Those of [bug 2220](bug-2220-a-restore-went-on-from-a-forgotten-split.md). The keeper tells histories apart by the same rule as a restore.

**Test.** `histories/recovery_forgets_a_split.py table`.
