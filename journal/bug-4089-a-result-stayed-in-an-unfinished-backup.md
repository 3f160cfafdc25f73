# Bug 4089: `erase --now` left a result in a backup's unfinished upload

Status: fixed. Found by a tester of erasures.

A backup that has a base, or is over 8 MiB, is a multipart upload, and nothing noted its id. If its leader died meanwhile, the parts stayed until the bucket's own rule aborted them, with any commands' results.

**Fix.** Such an upload leaves a note, as a part's does, and a purge aborts those from before the erasure. The notes are in `backup-uploads/`, so that their [delete markers](bug-4083-delete-markers-stop-a-restore.md) slow no listing of backups. That costs two more requests for each such backup. An upload that 0.4.0 began has no note, and waits for the bucket's rule.

**Test.** `archive/erased_result_stays_in_a_backups_unfinished_upload.py`.
