# Bug 76: a full disk enrolled half of a fleet

Status: fixed. Found by the review of 7bb62ac.

`enroll --csv` said that nobody was enrolled, but left in the ledger the lines that had fitted. Their names were taken, under keys that nobody had.

Nothing undid an append that failed part of the way.

The ledger is now cut back if the append fails, or if the credentials then cannot be saved. New lines begin with a zero byte until all of them are synced, so a crash leaves all or none too. That costs a second sync.

The tests in `authority/src/ledger.rs` and `answers/csv_enrols_half.py` show it.
