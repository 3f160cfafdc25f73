# Bug 1501: scattered damage to three pieces defeated their repair

Status: fixed. Found by reading what [bug 143](bug-143-a-damaged-header-cost-a-whole-piece.md) had left.

Three pieces each had twenty damaged bytes within one page, and no two at the same place. Every byte had four sound pieces, yet the page could not be made.

**Cause.** The repair tried each mixture of its guesses against the page's checksum, and stopped at 4,096. Each damaged place multiplies their number.

**Fix.** The guesses first vote on each symbol of the code. Where only one of five pieces is wrong, at least two guesses are right and no two wrong ones agree, so any number of such places costs nothing. The checksum still judges the result.

Two parities cannot locate two errors in one symbol, or one beside a piece that is missing. Only those places are still searched, within the same bound.

**Test.** `remnants_give_every_piece_wherever_three_are_damaged_and_never_a_wrong_byte`, in `segments/tests/parity.rs`.
