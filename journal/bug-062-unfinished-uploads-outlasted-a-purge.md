# Bug 62: unfinished and late uploads outlasted a purge

Status: fixed. Found by the review of 7bb62ac.

`erase --now` said that the bytes were gone while a folder had them in `NAME.parquet#1`, or just before a slow PUT brought them back. S3 also kept the
parts of a dead server's multipart upload.

A sweep deleted unfinished files only when they were an hour old, did not count them against the purge, and knew nothing of requests that were still
on their way. A first fix made a purge wait 30 s for such a request, but nothing bounds how late one may be.

No request can be called back, but a multipart upload that has been aborted can never be completed, and a file that has been deleted cannot be renamed. So
every part is now sent that way, and there is a fence (`storage/src/archive/fence.rs`). A sender begins its upload where a sweep can find it, reads the
fence, and sends reports only if its own manifest has reached that. A purge raises the fence, aborts the uploads that it finds, and only then lists the
objects. Whichever comes first, one sees the other. The shard's other holders confirm that the fence is there. The same goes for a stray that is written again.

An upload costs one more listing, and one of under 8 MiB two more requests besides. A purge costs two empty objects and a listing, and no longer waits 30 s
after a crash. The first purge's sweep at each height aborts every upload of a shard that has ever been cut, and those are sent again.

A store that answers 501 to a multipart upload keeps the first fix. It cannot take a part of over 8 MiB either, and without conditional writes it has no
request that could be made to fail. S3 also says that a part which is on its way may outlast an abort. Nothing can read that, and the bucket's lifecycle rule removes it.

`late_upload_outlasts_purge.py` shows it on S3 and in a folder, and so does the simulation's
`an_upload_that_is_minutes_late_does_not_bring_back_what_was_said_to_be_gone`.
`a_server_that_has_not_heard_of_a_purge_sends_nothing_once_that_has_swept_the_store` shows the fence. `unfinished_upload_outlasts_purge.py` shows the unfinished file, and
`late_upload_spoils_archived_object.py erased` a store with no multipart uploads.
