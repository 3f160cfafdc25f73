# Bug 1642: a restore that woke deleted the objects of its repeat

Status: fixed. Found by a tester of restores. The fix of bug 1348 caused it.

A restore was suspended, and repeated with the same `--dir`. The new group ran and archived more. The first run then woke, deleted those objects and the new `authority/`, and said that nothing was restored.
Two runs that were started together did the same to each other.

**Cause.** Runs in one folder share the new group's id, and each deletes what it does not use. Nothing made them take turns.

**Fix.** Only one run can use an id. `restore` locks `--dir` from start to end, and a copy of an unfinished folder gets an id of its own.
A snapshot of the whole machine gets past both, so a run also looks for signs that the group has run, after it has listed the objects and before it deletes any.

**Cost.** A suspended run must be killed before it is repeated. A restore that is moved to another file system copies the history again.

**Test.** `sources/first_run_wakes_after_its_repeat.py`, with and without `copy`.
