# Bug 3008: the table gave erased reports until their purge

Status: fixed. Found by a review of the known bugs.

A plain `erase` hid a van's reports at every server, but the table listed the same objects as before. A plain scan gave 10 of 10, until a purge that begins after 14 days. The guide told readers to join `vehicles` and filter, which nothing made them do.

| Option | Why it lost |
|---|---|
| Purge at each erasure | A purge writes all of a shard's history again, and takes days. The table would give the reports meanwhile |
| Have the keeper write filtered copies of the objects | An active van is in a third of its shard's objects, so that is a second purge, and a second set of files to wipe |
| Deletion vectors in files | One more kind of file to hold, trim and sweep. A part is sorted by session, so an erased van is one run of rows, and the vector is a few dozen bytes |
| **Deletion vectors in the log** | Chosen. DuckDB 1.5.5, Polars 2.2 and `deltalake` 1.8 all obey them, from commits and from checkpoints |

**Finding the rows.** A part's index of sessions gives each session's first and last number, so a running sum gives the rows, and no row group is read. The writer allows holes in a session's numbers. The sum then differs from the footer's count, and the keeper reads the pages.

**No state but the log.** Each file has a tag with a digest of the erasures that its vector obeys. A keeper that has just started reads only the objects whose tags are out of date. So each erasure costs one read of the footer and the index of every earlier object of the shard and its ancestors. That was not measured at scale.

**An object that cannot be read** may still open in a Parquet reader, which ignores our header. To drop it would shorten answers in silence, and to keep it would leak. It gets a vector in a file that does not exist, so queries of it fail until the keeper has read it.

**The table asks for the feature from its first version.** Asking at the first erasure would have kept old readers working until a day that nobody chose.

**A wrong guess.** The first draft gave a parent's objects its descendants' erasures too, in case its own backup was behind. But `erase` waits for every ancestor's backup.

**What is left.** The bare files have the reports until the purge, and earlier versions of the table for `--keep`. To delete those versions at each erasure would fail running queries, and would hide nothing from a reader who can open the files.

**Tests.** `answers/table_gives_erased_reports.py`, and `examples/table/check` with all three readers.
