# Bug 2045: misreads from a boot through one push erased the whole outbox

Status: fixed by [a later design](unknown-is-not-gone.md), which keeps reports out of the staked sectors. It is open for those that an earlier release left there, and `known_issue_2045_nor_does_it_if_an_earlier_release_has_put_reports_in_a_stake` is expected to fail.

That remainder cannot be avoided. A chip that reads as erased throughout gives the readings of a new one, only a write tells them apart, and earlier releases may have used any sector. It is no longer silent, if the chip took the test's pattern. A boot that finds that beside an earlier release's checkpoint counts one more report as lost, until a checkpoint of this release has stored the count. It is one too many if the stakes held none of the newest. The test is `that_loss_is_made_known_though_they_were_the_newest`.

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
