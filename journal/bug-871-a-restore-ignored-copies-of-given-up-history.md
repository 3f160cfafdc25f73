# Bug 871: a restore ignored copies of history that was given up

Status: fixed. Found by a tester of restores.

All 150 reports that five sound copies had stayed lost.

**Cause.** A restore never looked for a part that its latest source listed as lost.

**Fix.** It looks for every part of each segment that it writes again. A segment that was archived with a part already lost is still copied as it is.

**Test.** `testing/reproductions/sources/given_up_history.py`.
