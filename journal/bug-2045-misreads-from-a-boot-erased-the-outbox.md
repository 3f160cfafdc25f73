# Bug 2045: misreads from a boot through one push erased the whole outbox

Status: fixed, by [a survey before any erasure](no-erasure-before-a-read.md). The test is `nor_does_it_change_a_sector_that_is_in_use_whatever_the_misread`.

[An earlier design](unknown-is-not-gone.md) kept reports out of the staked sectors, and held that those which an earlier release had left there could not be spared. It made that loss known, as two spells in one boot still need.
A boot that finds the test's pattern beside an earlier release's checkpoint counts one more report as lost, until a checkpoint of this release has stored the count.

A second tester read this and found no fault. Release 0.3.0's outbox wrote no such pattern, so its sound flash counts no loss.

The rest of this entry is from before that design.

A chip that misreads throughout `open` looks blank, or like junk. The first checkpoint then erased one sector after another, as each failed to read back.

Flash that has shown no record must now first answer: a pattern is written to the first sector, or else to the middle one, and must read back. [Bug 2240](bug-2240-a-partial-misread-erased-the-outbox.md) made that proof stricter. Until then nothing else is erased, however often it boots. The outbox then looks for records once more.

So the reports in those two sectors are still lost. They leave holes, which are counted, unless they were the newest. A new chip's junk can be any bytes, so no read tells it from a misread, and some sector has to be staked.

| Other option | Why not |
|---|---|
| Stake one sector | A new chip with that sector dead would never work |
| Keep reports out of the two | The least flash has only two for reports, and earlier firmware has put them everywhere |
| Write without erasing | Flash with ECC allows no second write |
| Refuse junk | Firmware relies on junk being an empty outbox, and a chip that reads as erased would still be staked |

It costs one erasure in an outbox's life. A new chip with both of those sectors dead is refused.

The tests are `a_chip_that_misreads_from_a_boot_through_a_push_erases_only_the_sectors_that_are_staked`, and `known_issue_2045_nor_does_it_erase_those`, which is expected to fail.
