# Bug 234: tests took an unfinished copy for a piece of history

Status: fixed. Found by running new reproductions on a loaded machine.

Now and then a reproduction failed in its set-up, "waiting for archiving", though `status` said that the archive was up to date. One such set-up failed in two runs of four.

Two servers had begun to build the parity of a compaction whose segments were then archived one by one. A server keeps an unfinished copy, `NAME.partial`, so that it can be resumed. A purge or an expiry deletes it, and otherwise a pass of the scrub does once it is an hour old. The tests waited until no file matched `*.par*`, which was meant for `.parquet` and `.parity`.

They now leave out unfinished copies. Their searches for erased bytes still read every file. The servers now also delete such copies within seconds: see [bug 227](bug-227-an-unfinished-copy-outlasted-its-segment.md).
