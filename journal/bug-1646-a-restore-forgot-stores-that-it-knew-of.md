# Bug 1646: a restore forgot stores that it knew to have reports

Status: fixed. Found by a tester of restores.

After a restore from a copy of the store, `erase --now` exited 0 and did not name the original. Nor did it name the `--to` of an interrupted run, when the repeat gave another.

**Cause.** A store was listed as left only if the group had last used it, and it was also given as `--from`.

**Fix.** Every store that the new group does not use is listed, if any source was using it, if it is a `--from`, or if an earlier run in that `--dir` had it. The file `restoring` now keeps those.

**Cost.** A store that is lost for good must be declared wiped too, as lost servers are.

**Test.** `sources/other_stores_with_reports.py`, with `copy`, `spare` and `first-run`.
