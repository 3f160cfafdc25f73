# Bug 4100: Polars gave erased reports if the store's path had a space or an accent

Status: fixed as far as the keeper can see. A tester of connectors found it.

**The cause** is in Polars 2.2.0. It joins deletion vectors to files by their whole paths, with the table's root escaped on one side only, and takes a file with no match to have no vector.
The table names its files relative to that root, so nothing that the keeper writes can avoid it. Absolute paths would tie the table to one machine's mounts. In a bucket, such a prefix makes Polars fail.

**The fix.** `table` refuses a folder whose real path a URL must escape, and says to mount it at a plain one. `--no-polars` keeps a table there for other readers, since a keeper that stopped would leave erased reports to all of them.

**What remains.** The keeper cannot see the path by which another machine reads the folder. The guide says so. It has not been reported to Polars.

**Test.** `archive/polars_gives_erased_reports.py`.
