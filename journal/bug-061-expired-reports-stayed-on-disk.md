# Bug 61: expired reports stayed in logs and damaged files

Status: fixed. Found by the review of 7bb62ac.

A minute after retention had deleted a segment, its reports were still in every write-ahead log, and in a piece that had been set aside as
`*.damaged`.

Only an erasure or a move made a server wipe its log or delete stray files.

An expiry does so too (`storage/src/wipe.rs`). The wipe waits for others to share it, for as long as reports are kept, but between 20 s and ten
minutes. So a server with retention copies its live entries up to once in ten minutes, or more often if retention is shorter than that, and once after
each start.

`expired_reports_stay_on_disk.py`, with and without `damaged`, shows it. So does the simulation's `expired_reports_leave_every_file_of_every_disk`.
