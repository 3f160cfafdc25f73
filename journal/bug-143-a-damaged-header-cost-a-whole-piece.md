# Bug 143: a damaged header, or a lost end, cost a whole piece

Status: fixed. Found by review of earlier fixes.

Three parts each had one bit flipped, in different bytes of their headers, and the segment was lost although every byte of it had four good pieces. So was one with a disk gone, a piece cut short,
and another's header damaged.

The fix of bug 10 used only the ranges that a file could vouch for by itself, and a file without its header, its root index or its full length can vouch for none.

Now, when nothing else will do, the holder of a damaged piece reads every file of the segment unchecked (`segments/src/remnants.rs`). The manifest's fingerprint is the checksum of a part's header, and the header
leads to a checksum for every other extent. Each extent is guessed from the part's own files and from each three others, and then from mixtures of those guesses, until its checksum matches.
Parity is made only from parts that have been checked so.

It costs a new request in the copy protocol, and more reads every 10 s while a damaged piece cannot be mended. Queries do not guess, so they fail until the repair is done.
The search stops at 4,096 mixtures for an extent, which was [bug 1501](bug-1501-scattered-damage-defeated-a-repair.md). If it fails, the files are kept.

The tests are `three_parts_with_damaged_headers_are_mended` and the two that end in `mend_each_other` in `storage/tests/disk/coded.rs`, which all failed without the fix,
and `remnants_give_every_piece_wherever_three_are_damaged_and_never_a_wrong_byte` in `segments/tests/parity.rs`.
