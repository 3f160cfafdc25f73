# Bug 233: readers were told to put back an object that was being mended

Status: fixed. Found by a tester of the fix of [bug 191](bug-191-a-purge-deleted-what-a-later-cold-copy-listed.md).

For some seconds after a restore in place, `feed` said that an object was "missing or damaged; put it back from a backup", while `status` was healthy. It was then whole again.

A lost history's purge had replaced the object, and the shard was making it again. `status` left such objects out, but reads did not. An operator who took the advice would have put erased reports back in the store.

Such a read is now refused as one that may be tried again, with 503 instead of 502. So is one of any missing object from before a cut, until its leader has swept the store and knows which it is.

`reader_is_told_to_put_back_what_is_being_mended.py` failed without the fix.
