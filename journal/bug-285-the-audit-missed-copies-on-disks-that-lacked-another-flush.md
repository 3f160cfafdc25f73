# Bug 285: the audit missed copies on disks that lacked another flush

Status: fixed. Found by the audit's scenario `flood_archive`. It was a false alarm, and no fault of the servers.

After a blackout, the audit checks that three disks in two sites have each session's last acknowledged report. It once counted two, although nothing was lost.

It went by `first` in `inspect --json`. A disk that lacks a piece of any flush gives there only what follows its checkpoint, since one disk cannot tell which flush has a report: it may hold only parity of it.
Three servers had each been away, and lacked some other flush.

`inspect --json --flushes` now lists the flushes that a disk lacks, and the session's reports in each of its parts. From all the disks' listings, the checker works out which flushes may have the report (`audit/copies.py`).
Such a disk counts if it lacks none of those. It does not count if the report is in no flush at all. The other conditions are as they were.

One doubt still raises the alarm: if no disk has the session's part of a flush that a disk lacks, and the parts around it do not rule it out. Only decoding parity could tell.

`DisksThatLackAFlush`, in `audit/test_doctor.py`, failed without the fix. `saved/copies_beside_another_flushes_gap.py` does the same with real disks: it counts five copies where `first` alone gives two, and two once the report's own pieces are gone.
