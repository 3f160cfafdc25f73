# Bug 62: unfinished and late uploads outlasted a purge

Status: open.

Unfinished uploads, and those that are under 30 s late, are fixed. A later one is not.

`erase --now` said that the bytes were gone while a folder had them in `NAME.parquet#1`, or just before a slow PUT brought them back. S3 also kept the
parts of a dead server's multipart upload.

A sweep deleted unfinished files only when they were an hour old, did not count them against the purge, and knew nothing of requests that were still
on their way.

A sweep now deletes a purged object's unfinished files at any age. A multipart upload leaves its id in the store, and a sweep aborts it. Before the
request that makes an object appear, its sender leaves a dated receipt and checks that no purge has overtaken it. A purge waits 30 s for an object
that has only a receipt, which is as long as its sender would. So a purge soon after a crash takes that much longer.

No request can be called back, and nothing bounds how late one may be. One that takes longer than those 30 s can still arrive after "gone" was said.
For an hour the shard sweeps again at least every five minutes, and deletes it.

`unfinished_upload_outlasts_purge.py` and `late_upload_spoils_archived_object.py erased` show it. So do the simulation's
`an_upload_that_arrives_after_a_purge_is_deleted_without_waiting_for_a_routine_sweep` and the end of
`a_group_that_is_killed_in_the_middle_of_an_upload_loses_nothing_and_finishes_it`.

`known_issue_062_an_upload_that_is_minutes_late_brings_back_what_was_said_to_be_gone` shows what is left. A longer wait would only move the limit. The
next thing to try is a fence: send even a small object as a multipart upload, since one that a sweep has aborted can never be completed. Its sender
must then look for the erasure in the store's backup, and not in its own manifest, which is stale if it has been cut off.
