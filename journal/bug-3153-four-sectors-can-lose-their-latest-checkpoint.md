# Bug 3153: four sectors can lose their latest checkpoint

Status: open. It is what is left of [bug 2045](bug-2045-misreads-from-a-boot-erased-the-outbox.md) in the least flash.

Four sectors lend the stake to a checkpoint. A power cut can leave the latest only there, and a boot that misreads then erases it.

This was taken for a limit that only renumbers. A tester ran 10,346 random lives of four sectors with several faults each. Eleven were renumbered, and one saved an urgent report twice with no sign. There an old checkpoint had outlasted a torn erasure. It had no position, so the vehicle took the group's. Counts of lost reports can be forgotten in the same way.

**No fix has been built.** Two sectors of reports, two of checkpoints and a stake make five. To refuse four would strand deployed outboxes. Sectors may be added at the end, and five are safe.

**Tests.** `five_sectors_keep_their_checkpoint_through_a_power_cut_and_then_such_a_boot` holds. `known_issue_3153_so_do_four` is expected to fail.
