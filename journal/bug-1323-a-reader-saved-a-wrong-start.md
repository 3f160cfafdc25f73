# Bug 1323: a reader saved a wrong place for "the oldest kept"

Status: fixed. Found by a tester of clients.

Bugs 1324 and 1327 have the same cause. Two pieces of code each turned "the oldest kept" into a fixed cursor, and each guessed.

| Bug | The guess | What the next run did |
|---|---|---|
| 1323 | Position 1, for a child too | It took that for its parent's lost reports, and was refused for good |
| 1324 | The date at which history starts | If fast clocks had given that date, it skipped kept reports with exit 0 |
| 1327 | Only the first page of a run is saved at once | It was told of an expiry from before the reader began |

One function, `pinned`, now makes that cursor, from a position that the shard gives as `kept_from_ms`. `feed` saves every move until a shard's first report. Before group version 3 there is only the date, so 1324's fix waits for finalising.
The tests are `childs_reader_is_told_of_a_false_loss.py`, `pinned_date_skips_kept_reports.py` and `first_run_beside_a_dead_server_is_told_of_a_false_expiry.py`.
