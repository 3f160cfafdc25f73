# Bug 3153: four sectors can lose their latest checkpoint

Status: fixed, by [a survey before any erasure](no-erasure-before-a-read.md). The tests are `so_do_four` and `so_does_one_whose_chips_have_only_four_sectors`. The rest of this entry is from before that.

It was what was left of [bug 2045](bug-2045-misreads-from-a-boot-erased-the-outbox.md) in the least flash.

Four sectors lend the stake to a checkpoint. A power cut can leave the latest only there, and a boot that misreads then erases it.

This was taken for a limit that only renumbers. A tester ran 10,346 random lives of four sectors with several faults each. Eleven were renumbered, and one saved an urgent report twice with no sign. There an old checkpoint had outlasted a torn erasure. It had no position, so the vehicle took the group's. Counts of lost reports can be forgotten in the same way.

**That case is no longer silent.** Four sectors that show the test's pattern, reports, and one checkpoint with no position assume the session's start. The hash then says what was saved, or the vehicle is renumbered. An urgent outbox that is left with an old note can still repeat its report with no sign.

**The loss itself remains.** Two sectors of reports, two of checkpoints and a stake make five. To refuse four would strand deployed outboxes. To refuse only four that show nothing would take the alarms from a deployed vehicle that has yet to push one, since earlier releases wrote nothing until then. Sectors may be added at the end, and five are safe.

**Tests.** `five_sectors_keep_their_checkpoint_through_a_power_cut_and_then_such_a_boot` and `four_sectors_that_are_left_with_a_checkpoint_from_before_any_position_repeat_nothing_in_silence` hold. `known_issue_3153_so_do_four` is expected to fail.

**A second tester's verdict.** The expected failure is unchanged. Reading found no fault in the new rule: it can only cause a renumbering, and erases nothing by count.
