# Bug 874: one `--yes` agreed to losses that were never shown

Status: fixed. Found by a tester of restores.

Without a terminal, `restore` showed a table with no loss, and said to repeat it with `--yes`. That run gave up 50 reports.

**Cause.** It had five questions, and stopped at the first. Three could be asked only after the copying.

**Fix.** A run that cannot be answered first reads all the history, writes nothing, and puts every loss in its one question. That costs one more read of the archive.
At a terminal it still asks before the copying, and again if that finds more. We did not make `--yes` stop at a late loss, since scripts that follow the guide would break.

**Test.** `testing/reproductions/sources/question_shows_every_loss.py`.
