# Bug 228: a retry hid a stray's unfinished upload from later purges

Status: fixed. Found by review of the fix of [bug 62](bug-062-unfinished-uploads-outlasted-a-purge.md).

A purge wrote again an object that no shard listed, and S3 refused both to complete that upload and to abort it. The next try worked. Another vehicle of that object was then erased, and `erase --now` said that its bytes were gone. They were still in the parts of the first upload.

Every try used one name, so the second overwrote the note that had the first's id, and then deleted it. No fence could find that upload. By the same name a late try could also have replaced a copy that had been read back.

Each try now draws a name of its own, as every other upload does. So that tries do not fill a store that refuses to delete the old object, one that finds an earlier try's copy intact sends nothing. One that was garbled is deleted once a good copy has been read back: seeds 8 and 10 of the storm of restores showed that it would otherwise stay. It costs one more reading of the new file on the local disk.

`retry_hides_a_strays_unfinished_upload.py parts` failed without the fix. With `undeletable` it guards against the copies, and held before too.
