# Bug 155: a purge deleted two uploads that it misread in turn

Status: fixed.

Found by review of the fix of [bug 124](bug-124-a-purge-deleted-a-stray-that-it-misread.md).

The store had two uploads of an object that no shard listed, with the last copies of 20 reports that nobody had erased. A purge misread one, and deleted it because the other was whole. It then misread the other, and deleted that too.

An upload that had gone since the listing was taken to have been dealt with, and so to stand in for a damaged one. But it might have been deleted as damaged itself.

One that has gone now counts only if this pass has read it. Otherwise the purge waits, and tries again at the next sweep. It costs nothing.

`purge_deletes_two_uploads_that_it_misreads_in_turn.py` shows it.
