# Bug 114: an unsafe recovery gives up a segment that the store has

Status: open.

Two voters are away while a segment is archived, and the other three are then lost. The two that are left have only parity, so the segment is given up, and queries that need it are refused with 410. The store has all of it.

Their manifest never heard of the upload, and nothing looks in the store before a local segment is given up.

**Segments that lie wholly before the cut are fixed.** The leader already reads its backup after a recovery. It now lists the segments that are archived there in place of its own, even if those have been given up (`Manifest::adoptions_from`). They may be compactions of several, or purges, if the shard's erasures begin with the same ones. That costs a new change to the manifest, `Adopt`, and such a shard repeats its erasures only once it has three voters.

`recovery_gives_up_an_archived_segment.py` shows that, and `a_compaction_is_adopted_from_a_backup_and_its_purge_only_after_the_same_erasure` shows the rule. No test runs the adoption of a purge through servers.

**What is open** is a segment that was compacted with flushes from beyond the cut, one whose upload no backup has yet, and any that follows a segment which cannot be adopted. Their objects are not deleted ([bug 44](bug-044-a-purge-deleted-last-copies.md)), and any Parquet reader can read them. The first kind has reports whose sequence numbers are given out again, so it would have to be written again without them, as a purge does. That has not been tried.

`known_issue_114_flushes_that_were_archived_with_some_from_beyond_the_cut_are_kept` shows the first kind, and is expected to fail.
