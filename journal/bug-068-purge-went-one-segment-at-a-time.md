# Bug 68: a purge of many small segments took too long

Status: fixed. Found by the review of 7bb62ac.

Storm 77001737 was whole after 92.5 s, against a limit of 90. Its purge wrote 50 archived segments again, one at a time.

A small segment's purge is nearly all waiting for the store's answers, and the leader began the next only when the last was committed.

The leader now purges four archived segments at once. So a server may need room for that many parts' temporary copies, and one that lacks it is asked
again. The limit is unchanged.

`several_archived_segments_are_purged_at_once` fails with one at a time. The seed is in `storms_that_once_found_bugs_in_purges_pass`. In traces of two
later builds, its purge ended 39 s after the calm with four at a time, and 73 s after it with one. Any change to the servers alters what a seed does.
