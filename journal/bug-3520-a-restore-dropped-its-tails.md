# Bugs 3520 and 3521: a restore beside a running group lost the reports in its tails

Status: fixed. Found by [the check of the store](the-check-of-the-store.md).

A restore plans from a backup and the tails that serve it, and then copies objects, which may take hours. In a rehearsal, or with `--despite-running`, the old group runs on meanwhile.

| Bug | The old group | The restore |
|---|---|---|
| 3520 | Purged or expired an object | Went on from the later backup, as it should, but dropped its plan for the tails. It had shown a later date under `REPORTS UNTIL`, and did not ask again. By default that is one to three days of reports |
| 3521 | Archived some reports, and deleted their tails | Said that the store had lost them, and left them out. A busy group does that every few minutes, so each rehearsal would have |

In each case the test's vehicle kept 20 of its 60 reports.

**Fix.** Such a shard is planned again from the latest backup. The copies that have been checked are not read again, so each try is short, and the tails are read straight after their listing.
After four more tries that still have holes, it names them and asks, as before.

| Option | Why not |
|---|---|
| Hold the tails, as the table's keeper holds objects | A restore changes nothing before it asks, and an abandoned one would hold up purges for a week |
| Read the tails before the objects | The question can take as long as the copying, and a later backup would still undo them |
| Keep the plan, and fill holes from the later backup's objects | Those may lack reports of an erasure that the planned backup does not have |

A shard that takes anything from a disk, or an erasure from the list of endings, has no stored backup that could take its place. Its holes are named, and the operator is asked.

**Test.** `archive/restore_beside_a_group_that_runs_on.py`, with `purges` and with `archives`.
