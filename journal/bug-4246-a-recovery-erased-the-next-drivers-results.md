# Bug 4246: an unsafe recovery that repeated an `erase --until` destroyed the next driver's results

Status: fixed. Found by a tester of the operator's tools.

The survivors had the buyer's results, and had missed only the erasure.

**Cause.** A repeat took all the mail, since all that such a log has came before the erasure. That was enough before `--until`.

**Fix.** It takes the results from before the date that [the erasure now keeps](bug-4243-left-behind-dropped-the-next-drivers-reports.md). The recovery has held every pending command and dated it anew, so those go by when they were accepted.
An erasure with no date goes by the last letter that it took, if it left some of the survivors' reports.

**Cost.** A command that was accepted before the last letter which the erasure took, and is still pending on the survivors, is cancelled. The lost entries may have held it.

**Test.** `histories/recovery_erases_the_next_drivers_results.py`, plain and `undated`.
