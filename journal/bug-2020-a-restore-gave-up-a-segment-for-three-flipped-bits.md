# Bug 2020: a restore gave up a segment for three flipped bits

Status: fixed. Found by a tester of restores.

Three of five pieces each had one bad bit, far apart. A restore kept 2,922 of 9,000 reports, where servers that were started on those disks gave all.

**Cause.** A restore decoded only from pieces that were wholly sound. It also passed over files that a server had set aside as `*.damaged`, and then kept none.

**Fix.** Its last resort is now the servers' own, [`from_remnants`](bug-1501-scattered-damage-defeated-a-repair.md), over every disk's files of that segment. Equal files count once, or copies of one damaged piece would outvote the right guess.

**Cost.** It holds all those files in memory while it mends one part.

**Test.** `sources/scattered_damage.py`, also with `aside`.
