# Bug 1220: a restore lost a damaged object's sound pages

Status: fixed. Found by a review of what [bug 602](bug-602-a-restore-ignores-older-pieces.md) left.

To mend one old object from the disks, a restore writes every later one again, and may renumber its flushes. A later object with one damaged page was then lost whole.
And if a lost purge had replaced a later object, nothing before that was mended at all.

**Fix.** A part that no source has whole is made from the one that lacks least: the sound pages of an object or of a disk's piece, or what a lost purge left.
The manifest lists the sessions that it lacks, as it does when a running shard mends such an object, and reads of those are refused.
A part's reports of one session must be consecutive, so a session keeps those after its last damaged page.

**Test.** `sources/garbled_object_after_a_missing_one.py`.
