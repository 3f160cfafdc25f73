# Bug 10: one flipped bit cost a whole piece

Status: fixed. Found by the review of 7bb62ac.

Three pieces of a segment each had one flipped bit, far apart. All three were set aside, and the segment was unreadable although every byte of it had four good pieces.

Nothing read a piece once it had been set aside. Now, when fewer than three whole pieces are left, each range is taken from whichever files pass their checksums there,
including damaged and unreadable ones (`storage/src/pieces/patchwork.rs`). Queries read in that way. The holder of a damaged piece also tries every 10 s to rebuild it so, since its leader
assigns repairs only from whole pieces. A piece whose header or top index is damaged, or that has been cut short, still gave nothing, which was bug 143.

A reader's error could also arrive after the piece had been rebuilt, and set the new file aside. A replacement is now read through before such an error is believed.

It costs one more round trip before a segment is called unavailable.

The tests are `three_damaged_pieces_give_every_report_and_are_mended_unasked` in `storage/tests/disk/coded.rs`, `a_late_error_from_a_damaged_file_does_not_cost_its_replacement` in `segments`,
and both cases of `saved/one_bad_bit_costs_a_whole_piece.py`.
