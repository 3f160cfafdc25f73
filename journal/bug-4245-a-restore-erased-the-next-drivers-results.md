# Bug 4245: a restore that repeated an `erase --until` destroyed the next driver's results

Status: fixed. Found by a tester of the operator's tools.

Every result from before the command went, though the source had it and the erasure had spared it.

**Cause.** If the erasure had found no letter, or had taken every report, the restore fell back on the date of the command. So did `--repeat-endings`, and an erasure that only another shard's backup had took all the mail.

**Fix.** All three use the date that [the erasure now keeps](bug-4243-left-behind-dropped-the-next-drivers-reports.md).

**Test.** `histories/restore_erases_the_next_drivers_results.py`, plain and `silent`, and `histories/recovery_erases_the_next_drivers_results.py late`.
