# Bug 3029: a restore from the store alone lost one to three days of reports

Status: fixed. Found by a review of a large fleet's first year.

Reports reached the store only when their segment was archived. [Tails](tails-in-the-store.md) now take them there within minutes.

**Tests.** `archive/restore_loses_a_day_of_reports.py`, on a folder and on MinIO, `tails::` in the simulation, and storms with `--tails`.
