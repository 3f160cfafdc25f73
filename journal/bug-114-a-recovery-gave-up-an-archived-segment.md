# Bug 114: an unsafe recovery gives up a segment that the store has

Status: open.

Two voters are away while a segment is archived, and the other three are then lost. The two that are left have only parity, so the segment is given up, and queries that need it are refused with 410. The store has all of it.

Their manifest never heard of the upload, and nothing looks in the store before a local segment is given up.

The objects are no longer deleted ([bug 44](bug-044-a-purge-deleted-last-copies.md)), and any Parquet reader can read them. No fix has been tried yet. The leader already reads its backup after a recovery, and could take from it the archived segments that lie wholly before the cut. Those may be compactions of several that the survivors list, or purges of them, so the manifest needs a change that replaces a run of segments.

`recovery_gives_up_an_archived_segment.py` shows it, and is expected to fail.
