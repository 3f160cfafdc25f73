# Bug 4081: `left-behind/` passed over all that a store had only in tails

Status: fixed. Found by a tester of restores.

A rival group's last one to three days are only in tails. `restore --abandon-later-group` and `inspect --left-behind` neither wrote nor named its 20 reports, and the guide then had the operator delete them. The search knew only of the objects that a manifest lists.

**Fix.** One function, `unlisted::in_stores`, lists a shard's tails and unlisted uploads, for both the restore's plan and that search. Each goes by whichever source's state shares most of its history. A tail's name says in which run of entries it was made, so it is shared up to where that run ends. From there on, only erasures' dates apply to it, and not their numbers.
Whatever a backup counts, the restore never knew of and no holding has, is named as unread. The restore then does not advise deleting its sources, and `inspect` exits 1.

Tails and segments end at different positions, so overlapping ones would have chained days of history into one batch in memory. A tail is cut at the end of a batch, and read again for the next.

**What it costs.** A restore lists each shard's tails and objects once more, and reads the unlisted uploads again. A tail whose reports the group has is never opened.

**Tests.** `archive/left_behind_passes_over_tails.py`. The simulation's `left_behind.rs` draws 24 losses: an earlier backup, missing and garbled tails, missing objects, and none to five disks of either of two moments. Every acknowledged report must be kept, written out or in no sound source, and nothing erased may be written. Nor may a kept one be, unless its tail is from after a blackout that no backup saw.
