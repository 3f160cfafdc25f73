# Bug 20: two builds could leave a piece wrong

Status: fixed. Found by the review of 7bb62ac.

Two builds may encode a part differently, so a leader may have parity made again to fit. If a holder was replaced meanwhile, the segment could be marked durable on the old parity
just as the task overwrote it. The segment could then lose only one more disk until an inventory had it repaired, while its whole copies were being deleted. It was found by reasoning about a storm, and the limits admitted it.

The holder cannot know whether a mark is on its way. To have the log name the parts first would cost every flush an entry. So before a task replaces a sound file of a segment that has no mark, it copies that file to `*.spare`.
Within 10 s of the mark, the holder puts the spare back if that is the one named, with no help from any peer, and otherwise deletes it.

The cost is one local copy of each piece that is replaced, which happens only while two builds run. Until the spare is back, a query does not use it.

The test is `a_piece_that_was_replaced_just_before_a_durable_mark_named_it_comes_back_with_no_peers_help` in `storage/tests/disk/coded.rs`.
